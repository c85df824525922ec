//! `pg_catalog`: the tables and functions of `datafusion-pg-catalog`, with a few corrections.

use std::sync::Arc;

use datafusion::{
    arrow::datatypes::{DataType, Field, Schema},
    catalog::{MemorySchemaProvider, SchemaProvider, TableProvider, empty::EmptyTable},
    common::{
        Result, ScalarValue, not_impl_err,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{ColumnarValue, Expr, LogicalPlan, Volatility, create_udf, when},
    prelude::{SessionContext, col, lit},
};
use datafusion_pg_catalog::{pg_catalog::context::EmptyContextProvider, setup_pg_catalog};
use pgwire::api::Type;

use crate::{
    dialect::{self, catalog::EMPTY_TABLES},
    engine::{DATABASE, VERSION},
    settings,
};

const SCHEMA: &str = "pg_catalog";

pub async fn register(context: &SessionContext) -> Result<()> {
    setup_pg_catalog(context, DATABASE, EmptyContextProvider).map_err(|error| *error)?;
    let database = context.catalog(DATABASE).expect("it is the default catalog");
    let original = database.schema(SCHEMA).expect("it has just been set up");
    let corrected = MemorySchemaProvider::new();
    for name in original.table_names() {
        if let Some(table) = original.table(&name).await? {
            corrected.register_table(name.clone(), correct(context, &name, table)?)?;
        }
    }
    let indexes = ["schemaname", "tablename", "indexname", "tablespace", "indexdef"];
    let indexes = Schema::new(indexes.map(|it| Field::new(it, DataType::Utf8, true)).to_vec());
    corrected.register_table("pg_indexes".into(), Arc::new(EmptyTable::new(indexes.into())))?;
    database.register_schema(SCHEMA, Arc::new(corrected))?;

    register_function(context, "version", 0, |_| Ok(format!("PostgreSQL {VERSION}")));
    register_function(context, "current_setting", 1, |it| fixed_setting(it[0]));
    register_function(context, "set_config", 3, |it| match fixed_setting(it[0])? {
        value if value == it[1] => Ok(value),
        _ => not_impl_err!("set_config is not supported (use SET)"),
    });
    Ok(())
}

/// Has `session_user` give this name. The library's own says `postgres` to everyone.
pub fn name_user(plan: LogicalPlan, user: &str) -> Result<LogicalPlan> {
    const NAME: &str = "session_user";
    let user = ColumnarValue::Scalar(user.into());
    let body = Arc::new(move |_: &[ColumnarValue]| Ok(user.clone()));
    let function = Arc::new(create_udf(NAME, Vec::new(), DataType::Utf8, Volatility::Stable, body));
    let replace = |expression: Expr| {
        Ok(match expression {
            Expr::ScalarFunction(mut call) if call.name() == NAME => {
                call.func = function.clone();
                Transformed::yes(Expr::ScalarFunction(call))
            }
            other => Transformed::no(other),
        })
    };
    let named = plan
        .transform_up_with_subqueries(|step| step.map_expressions(|it| it.transform_up(replace)));
    Ok(named?.data)
}

fn correct(
    context: &SessionContext,
    name: &str,
    table: Arc<dyn TableProvider>,
) -> Result<Arc<dyn TableProvider>> {
    let columns = match name {
        _ if EMPTY_TABLES.contains(&name) => return Ok(Arc::new(EmptyTable::new(table.schema()))),
        // DuckDB would read a table that has pages by their addresses.
        "pg_class" => vec![("relpages", lit(0)), ("reloptions", lit(ScalarValue::Utf8(None)))],
        "pg_attribute" => attribute_corrections()?,
        _ => return Ok(table),
    };
    let mut view = context.read_table(table)?;
    for (name, value) in columns {
        view = view.with_column(name, value)?;
    }
    Ok(view.into_view())
}

fn attribute_corrections() -> Result<Vec<(&'static str, Expr)>> {
    let set = |name, condition: &Expr, value: i32| {
        Ok((name, when(condition.clone(), lit(value)).otherwise(col(name))?))
    };
    // Every numeric column is a `numeric(20)`. Told less, DuckDB would round ids to doubles.
    let is_numeric = col("atttypid").eq(lit(Type::NUMERIC.oid() as i32));
    // The library calls `ranges.replicas`, the only array, text.
    let is_text = col("atttypid").eq(lit(Type::TEXT.oid() as i32));
    let is_array = col("attname").eq(lit("replicas")).and(is_text);
    [
        set("atttypmod", &is_numeric, dialect::numeric_modifier(20, 0)),
        set("attndims", &is_array, 1),
        set("atttypid", &is_array, Type::INT8_ARRAY.oid() as i32),
    ]
    .into_iter()
    .collect()
}

/// A function cannot see the session, so it can tell only the settings that no session can change.
fn fixed_setting(name: &str) -> Result<String> {
    match settings::fixed(name) {
        Some(value) => Ok(value.into()),
        None => {
            not_impl_err!("{name} in current_setting or set_config is not supported (use SHOW)")
        }
    }
}

/// Adds a function from constant texts to a text.
fn register_function(
    context: &SessionContext,
    name: &'static str,
    parameters: usize,
    body: fn(&[&str]) -> Result<String>,
) {
    let call = move |arguments: &[ColumnarValue]| {
        let texts = arguments.iter().map(|it| match it {
            ColumnarValue::Scalar(value) => value.try_as_str().flatten(),
            ColumnarValue::Array(_) => None,
        });
        let Some(texts) = texts.collect::<Option<Vec<_>>>() else {
            return not_impl_err!("{name} of anything but constants is not supported");
        };
        Ok(ColumnarValue::Scalar(body(&texts)?.into()))
    };
    let types = vec![DataType::Utf8; parameters];
    context.register_udf(create_udf(
        name,
        types,
        DataType::Utf8,
        Volatility::Stable,
        Arc::new(call),
    ));
}
