//! The clauses that the parser accepts, and that DataFusion would ignore or misread.

use std::ops::ControlFlow;

use datafusion::{
    common::{Result, plan_err},
    sql::sqlparser::ast::{
        self, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
        FunctionArguments, GroupByExpr, Ident, LimitClause, NamedWindowDefinition, NamedWindowExpr,
        Query, Select, SelectItem, SetExpr, TableFactor, WindowSpec, WindowType,
    },
};

use super::{
    rewrite::{folded, unwrap},
    unsupported,
};

/// The functions that take `OVER`, `FILTER`, `DISTINCT` or `ORDER BY`.
const OF_MANY_ROWS: &str = "avg bool_and bool_or count cume_dist dense_rank first_value lag \
    last_value lead max min nth_value ntile percent_rank rank row_number string_agg sum";

/// What a `WINDOW` clause defines. DataFusion ignores the name in `OVER (w ORDER BY x)`.
pub struct Windows(pub Vec<NamedWindowDefinition>);

impl Windows {
    /// Spells a window out, so that it names no other.
    pub fn expand(&self, window: &mut WindowType) -> Result<()> {
        *window = WindowType::WindowSpec(match &*window {
            WindowType::NamedWindow(name) => named(&self.0, name)?,
            WindowType::WindowSpec(own) => inherit(&self.0, own.clone())?,
        });
        Ok(())
    }
}

fn named(defined: &[NamedWindowDefinition], name: &Ident) -> Result<WindowSpec> {
    let Some(index) = defined.iter().position(|it| folded(&it.0) == folded(name)) else {
        return plan_err!("window {name} does not exist");
    };
    match &defined[index].1 {
        NamedWindowExpr::NamedWindow(other) => named(&defined[..index], other),
        NamedWindowExpr::WindowSpec(own) => inherit(&defined[..index], own.clone()),
    }
}

fn inherit(defined: &[NamedWindowDefinition], mut own: WindowSpec) -> Result<WindowSpec> {
    let Some(name) = own.window_name.take() else { return Ok(own) };
    let mut base = named(defined, &name)?;
    let is_ordered_twice = !own.order_by.is_empty() && !base.order_by.is_empty();
    if is_ordered_twice || !own.partition_by.is_empty() || base.window_frame.is_some() {
        return plan_err!("cannot override the partition, the order or the frame of window {name}");
    }
    base.order_by.append(&mut own.order_by);
    Ok(WindowSpec { window_frame: own.window_frame, ..base })
}

fn refuse_any<const N: usize>(clauses: [(bool, &str); N]) -> Result<()> {
    clauses.iter().find(|it| it.0).map_or(Ok(()), |it| Err(unsupported(it.1)))
}

/// In PostgreSQL, `(SELECT ... LIMIT 5) ORDER BY x` is one query, which sorts before it limits.
/// DataFusion takes it for two.
pub fn join_parenthesized(query: &mut Query) -> Result<()> {
    fn join<T>(inner: &mut Option<T>, outer: Option<T>, name: &str) -> Result<()> {
        let what = format!("{name} both inside and outside parentheses");
        refuse_any([(inner.is_some() && outer.is_some(), &what)])?;
        *inner = inner.take().or(outer);
        Ok(())
    }
    while let SetExpr::Query(inner) = &*query.body
        && (query.order_by.is_some() || query.limit_clause.is_some())
    {
        check_query(query)?;
        let mut inner = (**inner).clone();
        join(&mut inner.with, query.with.take(), "WITH")?;
        join(&mut inner.order_by, query.order_by.take(), "ORDER BY")?;
        join(&mut inner.limit_clause, query.limit_clause.take(), "LIMIT or OFFSET")?;
        join(&mut inner.fetch, query.fetch.take(), "FETCH")?;
        inner.locks.append(&mut query.locks);
        *query = inner;
    }
    Ok(())
}

pub fn check_query(query: &Query) -> Result<()> {
    let has_limit_by = matches!(&query.limit_clause,
        Some(LimitClause::LimitOffset { limit_by, .. }) if !limit_by.is_empty());
    let mut named = query.with.iter().flat_map(|it| &it.cte_tables);
    refuse_any([
        // Even where nothing recurs, DataFusion drops the `ORDER BY` and `LIMIT` of a union.
        (query.with.as_ref().is_some_and(|it| it.recursive), "WITH RECURSIVE"),
        // It would hide a table whose name is given with its schema.
        (named.any(|it| it.alias.name.value.contains('.')), "a dot in a name that WITH defines"),
        (query.for_clause.is_some(), "FOR XML, JSON or BROWSE"),
        (query.settings.is_some() || query.format_clause.is_some(), "SETTINGS or FORMAT"),
        (has_limit_by, "LIMIT BY"),
    ])
}

pub fn check_select(select: &Select) -> Result<()> {
    // The parser takes each of these for a column's new name.
    let has_alias = |is_it: fn(&Ident) -> bool| {
        let mut items = select.projection.iter();
        items.any(|it| matches!(it, SelectItem::ExprWithAlias { alias, .. } if is_it(alias)))
    };
    let is_position = |key: &Expr| {
        let mut key = key.clone();
        unwrap(&mut key);
        matches!(key, Expr::Value(_))
    };
    let has_position = |key: &Expr| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter().flatten().any(is_position)
        }
        _ => false,
    };
    let keys = match &select.group_by {
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
        other => return Err(unsupported(other)),
    };
    let sets = keys.iter().map(|key| match key {
        Expr::Cube(keys) => 2f64.powf(keys.len() as f64),
        Expr::Rollup(keys) => keys.len() as f64 + 1.0,
        Expr::GroupingSets(sets) => sets.len() as f64,
        _ => 1.0,
    });
    refuse_any([
        // In PostgreSQL it makes one group of all rows, even if nothing uses that window.
        (
            keys.is_empty() && select.named_window.iter().any(has_aggregate),
            "an aggregate in WINDOW without GROUP BY",
        ),
        // As in PostgreSQL.
        (sets.product::<f64>() > 4096.0, "GROUP BY with more than 4,096 grouping sets"),
        (
            has_alias(|it| it.quote_style.is_none() && folded(it) == "isnull"),
            "ISNULL (use IS NULL)",
        ),
        (has_alias(|it| it.quote_style == Some('\'')), "a string that follows a value (use ||)"),
        (keys.iter().any(has_position), "a position in ROLLUP, CUBE or GROUPING SETS"),
        (select.top.is_some(), "TOP"),
        (select.qualify.is_some(), "QUALIFY"),
        (select.prewhere.is_some(), "PREWHERE"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
    ])
}

fn has_aggregate(window: &NamedWindowDefinition) -> bool {
    let found = ast::visit_expressions(window, |part| match part {
        Expr::Function(call)
            if let Some(name) = call.name.0.last().and_then(|it| it.as_ident()).map(folded)
                && OF_MANY_ROWS.split(' ').any(|it| it == name) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// DataFusion does not merge the columns that `USING` names. It takes one side's for both.
pub fn check_joins(tables: &ast::TableWithJoins, has_star: bool) -> Result<()> {
    use ast::{JoinConstraint as By, JoinOperator as Join};
    for join in &tables.joins {
        match &join.join_operator {
            // It matches columns by name, and a computed column's name may not be PostgreSQL's.
            // With no name in common, DataFusion also forgets that the join is an outer one.
            Join::Join(By::Natural)
            | Join::Inner(By::Natural)
            | Join::Left(By::Natural)
            | Join::LeftOuter(By::Natural) => return Err(unsupported("NATURAL (use USING or ON)")),
            Join::Join(by)
            | Join::Inner(by)
            | Join::Left(by)
            | Join::LeftOuter(by)
            | Join::CrossJoin(by)
                if !has_star || matches!(by, By::On(_) | By::None) => {}
            Join::Right(By::On(_)) | Join::RightOuter(By::On(_)) | Join::FullOuter(By::On(_)) => {}
            _ => return Err(unsupported("USING or NATURAL with *, RIGHT or FULL (use ON)")),
        }
    }
    for table in tables.joins.iter().map(|it| &it.relation).chain([&tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            check_joins(table_with_joins, has_star)?;
        }
    }
    Ok(())
}

pub fn check_call(name: &str, call: &Function) -> Result<()> {
    let (is_distinct, clauses) = match &call.args {
        FunctionArguments::List(list) => (list.duplicate_treatment.is_some(), &list.clauses[..]),
        _ => (false, &[][..]),
    };
    let is_counted = |list: &ast::FunctionArgumentList| match list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] => !is_distinct,
        _ => list.args.len() == 1,
    };
    let is_odd_count =
        name == "count" && matches!(&call.args, FunctionArguments::List(it) if !is_counted(it));
    let is_order = |it: &FunctionArgumentClause| matches!(it, FunctionArgumentClause::OrderBy(_));
    let has_clause =
        is_distinct || !clauses.is_empty() || call.filter.is_some() || call.over.is_some();
    refuse_any([
        (!call.within_group.is_empty(), &format!("{name} with WITHIN GROUP")),
        (is_odd_count, "count of anything but * or one value"),
        (call.null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
        (!clauses.iter().all(is_order), "a clause other than ORDER BY among arguments"),
        (!clauses.is_empty() && call.over.is_some(), "ORDER BY among a window's arguments"),
        (
            has_clause && !OF_MANY_ROWS.split(' ').any(|it| it == name),
            &format!("the function {name} with OVER, FILTER, DISTINCT or ORDER BY"),
        ),
    ])
}
