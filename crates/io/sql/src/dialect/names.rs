//! The names of a query's columns, which decide what `ORDER BY` and an outer query mean by a name.
//!
//! A column without `AS` gets the name that PostgreSQL would give it. Where DataFusion could not
//! cope with that name, it gets a hidden suffix, and what refers to it is changed to match.

use std::collections::HashSet;

use datafusion::{
    common::Result,
    logical_expr::{self, LogicalPlan, Projection},
    sql::sqlparser::ast::{
        self, DataType, Distinct, Expr, Ident, OrderByExpr, Select, SelectItem, SetExpr,
        TrimWhereField,
    },
};

use super::{
    rewrite::{folded, unwrap, wire_type},
    unsupported,
};

/// DataFusion wants the names of a result's columns to differ. What follows this is not shown.
pub const HIDDEN: char = '\u{1f}';
const UNNAMED: &str = "?column?";

pub fn column_title(name: &str) -> &str {
    name.split(HIDDEN).next().unwrap_or(name)
}

pub fn column_name(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        Expr::Nested(inner) => column_name(inner),
        _ => None,
    }
}

/// A call with no parentheses, which the parser takes for a column.
pub fn is_bare_call(expression: &Expr) -> bool {
    match expression {
        Expr::Identifier(name) => {
            name.quote_style.is_none()
                && matches!(&*folded(name), "current_schema" | "current_role")
        }
        Expr::Nested(inner) => is_bare_call(inner),
        _ => false,
    }
}

/// As PostgreSQL's `FigureColname`.
pub fn title(expression: &Expr) -> Result<String> {
    let last_resort = || match expression {
        Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
            Ok(match (data_type, wire_type(data_type)) {
                (DataType::Varchar(_) | DataType::CharacterVarying(_), _) => "varchar".into(),
                (_, Some(kind)) => kind.name().into(),
                (_, None) => UNNAMED.into(),
            })
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => title(inner),
        Expr::Interval(_) => Ok("interval".into()),
        Expr::Case { .. } => Ok("case".into()),
        _ => Ok(UNNAMED.into()),
    };
    own_title(expression)?.map_or_else(last_resort, Ok)
}

/// A name that is kept through a cast, or through the `ELSE` of a `CASE`.
fn own_title(expression: &Expr) -> Result<Option<String>> {
    let word = match expression {
        Expr::Function(call) => {
            return Ok(call.name.0.last().and_then(|it| it.as_ident()).map(folded));
        }
        Expr::Cast { expr, .. }
        | Expr::Nested(expr)
        | Expr::Collate { expr, .. }
        | Expr::Case { else_result: Some(expr), .. } => return own_title(expr),
        Expr::Subquery(query) => return first_title(&query.body).map(Some),
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        _ => return Ok(column_name(expression)),
    };
    Ok(Some(word.into()))
}

fn first_title(body: &SetExpr) -> Result<String> {
    match body {
        SetExpr::Query(query) => first_title(&query.body),
        SetExpr::SetOperation { left, .. } => first_title(left),
        SetExpr::Select(select) => match select.projection.first() {
            Some(SelectItem::UnnamedExpr(expression)) => title(expression),
            Some(SelectItem::ExprWithAlias { alias, .. }) => Ok(folded(alias)),
            _ => Err(unsupported("(SELECT * ...) as a column with no name (use AS)")),
        },
        _ => Ok("column1".into()),
    }
}

/// Names computed columns before their expressions are rewritten. `order` is the `ORDER BY`.
pub fn name_columns(select: &mut Select, order: &mut [OrderByExpr]) -> Result<()> {
    let names = select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) => column_name(expr),
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        _ => Some("*".into()),
    });
    let mut taken: HashSet<_> = names.collect();
    let mut keys: Vec<_> = order.iter_mut().map(|it| &mut it.expr).collect();
    if let Some(Distinct::On(distinct)) = &mut select.distinct {
        distinct.iter_mut().for_each(unwrap);
        keys.extend(distinct);
    }
    for (position, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        if column_name(expr).is_some() && !is_bare_call(expr) {
            continue;
        }
        let name = title(expr)?;
        let hidden = Ident::with_quote('"', format!("{name}{HIDDEN}{position}"));
        let alias = if !taken.insert(name.clone()) {
            hidden
        } else if taken.contains("*") && !matches!(expr, Expr::Function(_)) {
            // If `*` has this name too, PostgreSQL refuses a key that uses it.
            for key in &mut keys {
                if matches!(key, Expr::Identifier(it) if folded(it) == name) {
                    **key = Expr::Identifier(hidden.clone());
                }
            }
            hidden
        } else {
            Ident::with_quote('"', name)
        };
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
    Ok(())
}

/// DataFusion cannot sort by `e.time` if an output column is called `time`.
pub fn hide_shadowing_aliases(items: &mut [SelectItem], keys: &mut [OrderByExpr]) {
    for item in items {
        let SelectItem::ExprWithAlias { alias, .. } = item else { continue };
        let name = Some(folded(alias));
        let is_qualified = |key: &OrderByExpr| matches!(key.expr, Expr::CompoundIdentifier(_));
        let mut same_name: Vec<_> =
            keys.iter_mut().filter(|key| column_name(&key.expr) == name).collect();
        if same_name.iter().any(|key| is_qualified(key)) {
            *alias = Ident::with_quote('"', format!("{}{HIDDEN}", folded(alias)));
            same_name.retain(|key| !is_qualified(key));
            same_name.into_iter().for_each(|key| key.expr = Expr::Identifier(alias.clone()));
        }
    }
}

/// Gives a subquery in `FROM` its true names, lest one be taken for an outer query's column.
pub fn restore_names(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    if !columns.iter().any(|it| it.name.contains(HIDDEN)) {
        return Ok(plan);
    }
    let restored = columns.iter().map(|column| {
        let (value, name) =
            (logical_expr::Expr::Column(column.clone()), column_title(&column.name));
        match columns.iter().filter(|it| column_title(&it.name) == name).count() {
            1 => value.alias_qualified(column.relation.clone(), name),
            _ => value,
        }
    });
    Projection::try_new(restored.collect(), plan.into()).map(LogicalPlan::Projection)
}
