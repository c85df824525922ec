//! `pg_catalog`: the tables and functions of `datafusion-pg-catalog`, with a few corrections.

use std::sync::Arc;

use datafusion::{
    arrow::{
        array::{ArrayRef, RecordBatch, StringArray, new_null_array},
        datatypes::{DataType, Field, Schema, SchemaRef},
    },
    catalog::{MemTable, MemorySchemaProvider, SchemaProvider, TableProvider, empty::EmptyTable},
    common::{
        Result, ScalarValue, not_impl_err,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{ColumnarValue, Expr, LogicalPlan, ScalarUDF, Volatility, create_udf, when},
    prelude::{SessionContext, col, lit},
};
use datafusion_pg_catalog::{pg_catalog::context::EmptyContextProvider, setup_pg_catalog};
use pgwire::api::Type;

use crate::{
    dialect::{self, catalog::EMPTY_TABLES},
    engine::{DATABASE, VERSION},
    session::Facts,
    settings,
};

const SCHEMA: &str = "pg_catalog";
/// The collation `"C"`, which sorts by code point. Told less, `postgres_fdw` would take sorted rows
/// to be in the order of its own database, and lose some as it merges them.
const C_COLLATION: i32 = 950;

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

    context.register_udf(text_function("version", 0, |_| Ok(format!("PostgreSQL {VERSION}"))));
    session_functions(&Facts::default()).into_iter().for_each(|it| context.register_udf(it));
    Ok(())
}

/// The functions whose answers depend on the session. The library's `session_user` says `postgres` to everyone.
fn session_functions(facts: &Facts) -> [ScalarUDF; 4] {
    let [for_user, for_get, for_set] = [(); 3].map(|()| facts.clone());
    let schema = facts.schema.unwrap_or("public");
    [
        text_function("current_schema", 0, move |_| Ok(schema.into())),
        text_function("session_user", 0, move |_| Ok(for_user.user.clone())),
        text_function("current_setting", 1, move |it| setting(&for_get, it[0])),
        text_function("set_config", 3, move |it| match setting(&for_set, it[0])? {
            value if value == it[1] => Ok(value),
            _ => not_impl_err!("set_config is not supported (use SET)"),
        }),
    ]
}

/// Has a plan's functions tell these `facts`.
pub fn tell(plan: LogicalPlan, facts: &Facts) -> Result<LogicalPlan> {
    let functions = session_functions(facts).map(Arc::new);
    let replace = |expression: Expr| {
        Ok(match expression {
            Expr::ScalarFunction(mut call)
                if let Some(function) = functions.iter().find(|it| it.name() == call.name()) =>
            {
                call.func = function.clone();
                Transformed::yes(Expr::ScalarFunction(call))
            }
            other => Transformed::no(other),
        })
    };
    let told = plan
        .transform_up_with_subqueries(|step| step.map_expressions(|it| it.transform_up(replace)));
    Ok(told?.data)
}

fn correct(
    context: &SessionContext,
    name: &str,
    table: Arc<dyn TableProvider>,
) -> Result<Arc<dyn TableProvider>> {
    let columns = match name {
        _ if EMPTY_TABLES.contains(&name) => return Ok(Arc::new(EmptyTable::new(table.schema()))),
        "pg_settings" => return fixed_settings(table.schema()),
        "pg_class" => vec![
            // DuckDB would read a table that has pages by their addresses.
            ("relpages", lit(0)),
            ("reloptions", lit(ScalarValue::Utf8(None))),
            ("relacl", lit(ScalarValue::Utf8(None))),
        ],
        "pg_attribute" => attribute_corrections()?,
        "pg_collation" => {
            let only_c = context.read_table(table)?.filter(col("oid").eq(lit(C_COLLATION)))?;
            return Ok(only_c.into_view());
        }
        "pg_database" => vec![("datcollate", lit("C"))],
        _ => return Ok(table),
    };
    let mut view = context.read_table(table)?;
    for (name, value) in columns {
        view = view.with_column(name, value)?;
    }
    Ok(view.into_view())
}

/// `pg_settings`, with the names and values of the settings that no session can change.
fn fixed_settings(schema: SchemaRef) -> Result<Arc<dyn TableProvider>> {
    let (names, values): (Vec<_>, Vec<_>) = settings::all_fixed().unzip();
    let column = |field: &Arc<Field>| -> ArrayRef {
        match field.name().as_str() {
            "name" => Arc::new(StringArray::from(names.clone())),
            "setting" => Arc::new(StringArray::from(values.clone())),
            _ => new_null_array(field.data_type(), names.len()),
        }
    };
    let rows = RecordBatch::try_new(schema.clone(), schema.fields().iter().map(column).collect())?;
    Ok(Arc::new(MemTable::try_new(schema, vec![vec![rows]])?))
}

fn attribute_corrections() -> Result<Vec<(&'static str, Expr)>> {
    let set = |name, condition: &Expr, value: i32| {
        Ok((name, when(condition.clone(), lit(value)).otherwise(col(name))?))
    };
    // Every numeric column is a `numeric(20)`. Told less, DuckDB would round ids to doubles.
    let is_numeric = col("atttypid").eq(lit(Type::NUMERIC.oid() as i32));
    // The library calls `ranges.replicas`, the only array, text.
    let is_text = col("atttypid").eq(lit(Type::TEXT.oid() as i32));
    let is_array = col("attname").eq(lit("replicas")).and(is_text.clone());
    [
        set("atttypmod", &is_numeric, dialect::numeric_modifier(20, 0)),
        set("attndims", &is_array, 1),
        set("atttypid", &is_array, Type::INT8_ARRAY.oid() as i32),
        set("attcollation", &is_text, C_COLLATION),
    ]
    .into_iter()
    .collect()
}

/// A function can tell only the settings among the `facts`, and those that no session can change.
fn setting(facts: &Facts, name: &str) -> Result<String> {
    match facts.setting(name).or(settings::fixed(name)) {
        Some(value) => Ok(value.into()),
        None => {
            not_impl_err!("{name} in current_setting or set_config is not supported (use SHOW)")
        }
    }
}

/// A function from constant texts to a text.
fn text_function(
    name: &'static str,
    parameters: usize,
    body: impl Fn(&[&str]) -> Result<String> + Send + Sync + 'static,
) -> ScalarUDF {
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
    create_udf(name, types, DataType::Utf8, Volatility::Stable, Arc::new(call))
}
