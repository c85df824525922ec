//! Queries that describe the tables. They keep DataFusion's dialect, which the imitation of
//! `pg_catalog` is written for, and so they may not compute with times or fractions.
//!
//! Tools' queries about indexes, constraints and the like use much that DataFusion cannot plan. But
//! there are no such things here, so [`rewrite`] can tell that the answer has no rows.

use std::{borrow::Cow, ops::ControlFlow};

use datafusion::{
    common::{DataFusionError, Result},
    sql::sqlparser::{
        ast::{
            self, DataType, Expr, FunctionArguments, GroupByExpr, Ident, JoinConstraint,
            JoinOperator, ObjectName, Query, Select, SelectItem, SetExpr, TableFactor, Value,
            VisitMut, VisitorMut,
        },
        dialect::{GenericDialect, PostgreSqlDialect},
        parser::Parser,
    },
};

use super::{
    array, folded,
    misread::GivenNames,
    names::{HIDDEN, is_bare_call, title},
    rewrite::{expressions, flow},
    unsupported,
};

/// The tables of things that TallyDB has none of. The library's `pg_proc` has PostgreSQL's functions, most of which we refuse.
pub const EMPTY_TABLES: &[&str] = &[
    "pg_attrdef",
    "pg_constraint",
    "pg_description",
    "pg_enum",
    "pg_index",
    "pg_indexes",
    "pg_inherits",
    "pg_proc",
    "pg_sequence",
];

/// Functions that the library lacks, each as an expression of its argument.
const MACROS: &[(&str, &str)] = &[
    // No lock can have been taken.
    ("pg_advisory_unlock_all", "''"),
    ("pg_type_is_visible", "true"),
    (
        "to_regclass",
        "(SELECT min(oid) FROM pg_catalog.pg_class WHERE $1 IN (relname, 'public.' || relname))",
    ),
    (
        "to_regtype",
        "(SELECT min(oid) FROM pg_catalog.pg_type WHERE $1 IN (typname, format_type(oid, -1)))",
    ),
];

/// Whole queries that cannot be planned: how to know each, and what to run instead.
const SUBSTITUTES: &[(&str, &str)] = &[
    // asyncpg asks what a type is made of. Of those that it does not know, we have only arrays.
    (
        "WITH RECURSIVE typeinfo_tree(",
        "SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind, NULL AS basetype,
            t.typelem AS elemtype, e.typdelim AS elemdelim, NULL AS range_subtype,
            NULL AS attrtypoids, NULL AS attrnames, 0 AS depth, NULL AS basetype_name,
            e.typname AS elemtype_name, NULL AS range_subtype_name
        FROM pg_type t JOIN pg_type e ON t.typelem = e.oid WHERE t.oid = ANY($1::oid[])",
    ),
    // ADBC compares functions' names with zero, as if they were their numbers.
    (
        "SELECT oid, typname, typreceive, typbasetype, typrelid, typarray FROM pg_catalog.pg_type WHERE (typreceive != 0",
        "SELECT oid, typname, typreceive, typbasetype, typrelid, typarray FROM pg_type
        WHERE typreceive NOT IN ('-', 'array_recv') AND typtype != 'r'",
    ),
    // JDBC asks for the types that are not those of tables' rows, by a correlated subquery.
    (
        "SELECT t.typname,t.oid FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON (t.typnamespace = n.oid) WHERE n.nspname != 'pg_toast' AND (t.typrelid = 0 OR",
        "SELECT typname, t.oid FROM pg_type t JOIN pg_namespace n ON typnamespace = n.oid WHERE typrelid = 0",
    ),
    // And in the same way for users' own types.
    (
        "select null as type_cat, n.nspname as type_schem, t.typname as type_name,",
        "SELECT NULL AS type_cat, NULL AS type_schem, NULL AS type_name, NULL AS class_name,
            NULL AS data_type, NULL AS remarks, NULL AS base_type FROM pg_type LIMIT 0",
    ),
    // It looks for a setting of its session in `pg_settings`, which has only the fixed ones.
    (
        "SELECT setting FROM pg_catalog.pg_settings WHERE name='default_transaction_isolation'",
        "SELECT current_setting('default_transaction_isolation') AS setting",
    ),
    // pgcli asks for functions to complete.
    ("SELECT n.nspname schema_name, p.proname func_name,", "SELECT proname FROM pg_proc LIMIT 0"),
    (
        "SELECT * FROM unnest(current_schemas(true))",
        "SELECT nspname FROM pg_namespace WHERE nspname IN ('pg_catalog', 'public') ORDER BY 1",
    ),
];

/// How JDBC's queries of types begin, and how they must, since the library's `pg_type` has functions' names.
const ARRAY_TEST: (&str, &str) =
    ("SELECT typinput='pg_catalog.array_in'::regproc ", "SELECT typinput='array_in' ");

/// What `information_schema.columns` stands for. DataFusion's own has Arrow's names for types.
const COLUMNS: &str = "(SELECT * REPLACE (CASE
        WHEN data_type LIKE 'Decimal%' THEN 'numeric'
        WHEN data_type LIKE 'Timestamp%' THEN 'timestamp with time zone'
        WHEN data_type = 'Date32' THEN 'date'
        WHEN data_type LIKE 'List%' THEN 'ARRAY'
        WHEN data_type LIKE 'Utf8%' THEN 'text'
        WHEN data_type = 'Int64' THEN 'bigint'
        WHEN data_type = 'Int32' THEN 'integer'
        WHEN data_type = 'Int16' THEN 'smallint'
        WHEN data_type = 'Float32' THEN 'real'
        ELSE lower(data_type) END AS data_type)
    FROM information_schema.columns) AS columns";

const AGGREGATES: &[&str] =
    &["array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg"];

/// The functions, besides the catalog's own, with which tools describe tables.
const FUNCTIONS: &[&str] = &[
    "any",
    "array",
    "array_contains",
    "array_has",
    "coalesce",
    "concat",
    "current_database",
    "current_schema",
    "current_user",
    "length",
    "lower",
    "nullif",
    "rank",
    "replace",
    "row_number",
    "session_user",
    "unnest",
    "upper",
    "version",
];

fn is_catalog_function(name: &ObjectName) -> bool {
    let name = last_part(name);
    ["pg_", "has_"].iter().any(|prefix| name.starts_with(prefix))
        || name.ends_with("_description")
        || matches!(
            &*name,
            "current_schemas"
                | "current_setting"
                | "format_type"
                | "parse_ident"
                | "quote_ident"
                | "set_config"
                | "to_regclass"
                | "to_regtype"
        )
}

fn is_catalog_type(name: &ObjectName) -> bool {
    let name = last_part(name);
    name.starts_with("reg") || matches!(&*name, "name" | "oid")
}

fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|it| it.as_ident()).map(|it| it.value.to_lowercase()).unwrap_or_default()
}

pub fn is_mentioned(statement: &ast::Statement) -> bool {
    let found =
        |is_found| if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let own = GivenNames::of(statement).queries;
    let table = ast::visit_relations(statement, |name| {
        let (qualified, last) = (name.to_string().to_lowercase(), last_part(name));
        let is_own = matches!(&name.0[..], [it] if it.as_ident().is_some_and(|it| own.contains(&folded(it))));
        found(!is_own && (last.starts_with("pg_") || qualified.contains("information_schema")))
    });
    let call = ast::visit_expressions(statement, |expression| {
        found(match expression {
            Expr::Function(call) => is_catalog_function(&call.name),
            Expr::Cast { data_type: DataType::Regclass, .. } => true,
            Expr::Cast { data_type: DataType::Custom(name, _), .. } => is_catalog_type(name),
            _ => false,
        })
    });
    table.is_break() || call.is_break()
}

/// The text to run in place of a client's.
pub fn substitute(text: &str) -> Cow<'_, str> {
    if let Some(rest) = text.strip_prefix(ARRAY_TEST.0) {
        return format!("{}{rest}", ARRAY_TEST.1).into();
    }
    let begins = |start: &str| {
        let (mut words, start) = (text.split_whitespace(), start.split_whitespace());
        start.into_iter().all(|word| words.next() == Some(word))
    };
    let found = SUBSTITUTES.iter().find(|(start, _)| begins(start));
    found.map_or(text, |(_, substitute)| substitute).into()
}

/// Makes a query into one that DataFusion can plan, or refuses it.
pub fn rewrite(statement: &mut ast::Statement) -> Result<()> {
    statement.visit(&mut Rewriter).break_value().map_or(Ok(()), Err)?;
    check(statement)
}

struct Rewriter;

impl VisitorMut for Rewriter {
    type Break = DataFusionError;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        if is_pruned(query) {
            query.order_by = None;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        name_computed_columns(select);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        prune(select);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
        flow(translate_table(table))
    }

    /// The library qualifies only the names of its own tables.
    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<Self::Break> {
        if last_part(name) == "pg_indexes" {
            *name = vec![Ident::new("pg_catalog"), Ident::new("pg_indexes")].into();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Self::Break> {
        flow(array::expand(expression).and_then(|()| translate(expression)))
    }
}

/// Names `count(*)` as PostgreSQL would: `count`.
fn name_computed_columns(select: &mut Select) {
    for (position, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::UnnamedExpr(expr) = item
            && !is_column(expr)
            && let Ok(name) = title(expr)
        {
            let alias = Ident::with_quote('"', format!("{name}{HIDDEN}{position}"));
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
}

/// DataFusion names a column rightly, even through a cast.
fn is_column(expression: &Expr) -> bool {
    match expression {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => is_column(expr),
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => !is_bare_call(expression),
        _ => false,
    }
}

fn truth(value: bool) -> Expr {
    Expr::value(Value::Boolean(value))
}

fn is_pruned(query: &Query) -> bool {
    matches!(&*query.body, SetExpr::Select(it) if it.from.is_empty() && it.selection == Some(truth(false)))
}

/// Tools look a column's collation up by a correlated subquery, which DataFusion cannot plan.
fn reads_collations(query: &Query) -> bool {
    let from = query.body.as_select().map_or(&[][..], |it| &it.from);
    from.iter().any(|it| {
        matches!(&it.relation, TableFactor::Table { name, .. } if last_part(name) == "pg_collation")
    })
}

fn is_empty(table: &TableFactor) -> bool {
    match table {
        TableFactor::Table { name, .. } => EMPTY_TABLES.contains(&&*last_part(name)),
        TableFactor::Derived { subquery, .. } => is_pruned(subquery),
        _ => false,
    }
}

/// If a `SELECT` can have no rows, leaves nothing of it but its columns' names.
fn prune(select: &mut Select) {
    let mut has_no_rows = false;
    for tables in &mut select.from {
        let mut is_join_empty = is_empty(&tables.relation);
        for join in &mut tables.joins {
            match &mut join.join_operator {
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
                    is_join_empty |= is_empty(&join.relation);
                }
                JoinOperator::Left(by) | JoinOperator::LeftOuter(by) => {
                    if matches!(by, JoinConstraint::On(_)) && is_empty(&join.relation) {
                        *by = JoinConstraint::On(truth(false));
                    }
                }
                _ => is_join_empty = false,
            }
        }
        has_no_rows |= is_join_empty;
    }
    if has_no_rows
        && !is_one_group(select)
        && let Some(columns) = null_columns(&select.projection)
    {
        (select.projection, select.selection) = (columns, Some(truth(false)));
        select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
        (select.from, select.having, select.distinct) = Default::default();
    }
}

/// An aggregate without `GROUP BY` has a row even if its input has none.
fn is_one_group(select: &Select) -> bool {
    let aggregate = ast::visit_expressions(&select.projection, |expression| match expression {
        Expr::Function(call) if AGGREGATES.contains(&&*last_part(&call.name)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    let is_grouped =
        !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    !is_grouped && (aggregate.is_break() || select.having.is_some())
}

fn null_columns(items: &[SelectItem]) -> Option<Vec<SelectItem>> {
    let mut names = Vec::new();
    for item in items {
        let name = match item {
            SelectItem::UnnamedExpr(expr) => title(expr).ok()?,
            SelectItem::ExprWithAlias { alias, .. } => folded(alias),
            _ => return None,
        };
        let is_taken = names.contains(&name);
        names.push(if is_taken { format!("{name}{HIDDEN}{}", names.len()) } else { name });
    }
    let column = |name| SelectItem::ExprWithAlias {
        expr: Expr::value(Value::Null),
        alias: Ident::with_quote('"', name),
    };
    Some(names.into_iter().map(column).collect())
}

fn names_a_column(expression: &Expr) -> bool {
    let found = ast::visit_expressions(expression, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn translate_table(table: &mut TableFactor) -> Result<()> {
    if let TableFactor::Table { name, alias, args: Some(arguments), .. } = table
        && matches!(&*last_part(name), "generate_series" | "range")
        && let arguments = expressions(&mut arguments.args)?
        && !arguments.iter().any(|it| names_a_column(it))
    {
        // DataFusion compares scans by name, so only the inner alias tells two series apart.
        let bounds = Vec::from_iter(arguments.iter().map(ToString::to_string)).join(", ");
        let label = Ident::with_quote('"', format!("{name}({bounds})"));
        let series = format!("(SELECT * FROM {name}({bounds}) AS {label})");
        let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(&series);
        let mut series = parser.and_then(|mut it| it.parse_table_factor()).map_err(unsupported)?;
        if let TableFactor::Derived { alias: outer, .. } = &mut series {
            *outer = alias.take();
        }
        *table = series;
        return Ok(());
    }
    let TableFactor::Table { name, alias: given, .. } = table else { return Ok(()) };
    let parts = name.0.iter().rev().filter_map(|part| part.as_ident()).map(folded);
    if !parts.take(2).eq(["columns", "information_schema"]) {
        return Ok(());
    }
    let parser = Parser::new(&GenericDialect).try_with_sql(COLUMNS);
    let mut view = parser.and_then(|mut it| it.parse_table_factor()).map_err(unsupported)?;
    if let TableFactor::Derived { alias, .. } = &mut view {
        *alias = given.take().or(alias.take());
    }
    *table = view;
    Ok(())
}

fn translate(expression: &mut Expr) -> Result<()> {
    match expression {
        Expr::Function(call) => {
            let name = last_part(&call.name);
            if let Some((_, body)) = MACROS.iter().find(|it| it.0 == name)
                && let FunctionArguments::List(list) = &mut call.args
            {
                *expression =
                    instantiate(body, expressions(&mut list.args)?.first().map(|it| &**it))?;
            }
        }
        Expr::Subquery(query) if is_pruned(query) || reads_collations(query) => {
            *expression = Expr::value(Value::Null);
        }
        // Its conditions may be ones that DataFusion cannot plan.
        Expr::Case { conditions, else_result, .. } => {
            let mut results = conditions.iter().map(|it| &it.result).chain(else_result.as_deref());
            if results.all(|it| *it == Expr::value(Value::Null)) {
                *expression = Expr::value(Value::Null);
            }
        }
        // The library would give the type's number.
        Expr::Cast { expr, data_type: DataType::Text, .. } => {
            if let Expr::Cast { expr: oid, data_type: DataType::Custom(name, _), .. } = &**expr
                && last_part(name) == "regtype"
            {
                *expression = instantiate("format_type($1, -1)", Some(oid))?;
            }
        }
        // DataFusion knows no escape character but the backslash.
        Expr::Like { pattern, escape_char, .. } => {
            if let Some(escape) = escape_char.take() {
                **pattern = instantiate(&format!(r"replace($1, {escape}, '\')"), Some(pattern))?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// The expression `body`, with `argument` for `$1`.
fn instantiate(body: &str, argument: Option<&Expr>) -> Result<Expr> {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(body);
    let mut body = parsed.and_then(|mut it| it.parse_expr()).map_err(unsupported)?;
    let _ = ast::visit_expressions_mut(&mut body, |part| {
        if matches!(part, Expr::Value(it) if matches!(it.value, Value::Placeholder(_))) {
            *part = argument.cloned().unwrap_or(Expr::value(Value::Null));
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(body)
}

/// By its name, which may have a schema, quotes or a size.
fn is_time_or_fraction(kind: &DataType) -> bool {
    let name = match kind {
        DataType::Custom(name, _) => last_part(name),
        _ => kind.to_string().to_lowercase(),
    };
    let starts = ["date", "dec", "double", "float", "interval", "money", "numeric", "real", "time"];
    starts.iter().any(|it| name.starts_with(it))
}

fn check(statement: &ast::Statement) -> Result<()> {
    let refused = ast::visit_expressions(statement, |expression| {
        let is_allowed = match expression {
            Expr::Function(call) => {
                let name = last_part(&call.name);
                is_catalog_function(&call.name)
                    || name.starts_with("array_")
                    || FUNCTIONS.contains(&&*name)
                    || AGGREGATES.contains(&&*name)
            }
            Expr::Cast { data_type, .. } => !is_time_or_fraction(data_type),
            Expr::Value(it) => {
                !matches!(&it.value, Value::Number(digits, _) if digits.parse::<i64>().is_err())
            }
            Expr::AtTimeZone { .. }
            | Expr::Extract { .. }
            | Expr::Interval(_)
            | Expr::TypedString(_) => false,
            _ => true,
        };
        if is_allowed {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(expression.to_string())
        }
    });
    match refused {
        ControlFlow::Break(what) => Err(unsupported(format!("{what} in a query of the catalog"))),
        ControlFlow::Continue(()) => Ok(()),
    }
}
