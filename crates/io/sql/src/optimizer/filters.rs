//! Predicate pushdown: moves each condition towards the scan whose columns it tests.
//!
//! A condition is moved as it is, and never merged with another. One that names no column, or has a
//! subquery, stays where it was written.

use std::sync::Arc;

use datafusion::{
    common::{
        Column, DFSchema, JoinType, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
        TableProviderFilterPushDown,
        utils::{
            conjunction, find_valid_equijoin_key_pair, split_binary, split_conjunction,
            split_conjunction_owned,
        },
    },
    optimizer::OptimizerConfig,
};

/// Orders the tables of `FROM a, b, c` so that `WHERE` equates each with an earlier one, if it can.
pub fn order_tables(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = step else { return Ok(step) };
    let (mut first, mut rest) = (&*filter.input, Vec::new());
    while let LogicalPlan::Join(join) = first
        && join.join_type == JoinType::Inner
        && join.on.is_empty()
        && join.filter.is_none()
    {
        rest.insert(0, &*join.right);
        first = &join.left;
    }
    if rest.len() < 2 {
        return Ok(LogicalPlan::Filter(filter));
    }
    let mut joined = LogicalPlanBuilder::from(first.clone());
    while !rest.is_empty() {
        let is_equated = |table: &&LogicalPlan| {
            split_conjunction(&filter.predicate).into_iter().any(|condition| {
                let Expr::BinaryExpr(it) = condition else { return false };
                let key = find_valid_equijoin_key_pair(
                    &it.left,
                    &it.right,
                    joined.schema(),
                    table.schema(),
                );
                it.op == Operator::Eq && matches!(key, Ok(Some(_)))
            })
        };
        let next = rest.remove(rest.iter().position(is_equated).unwrap_or(0));
        joined = joined.cross_join(next.clone())?;
    }
    let columns =
        Projection::try_new(super::columns(filter.input.schema()), joined.build()?.into())?;
    filter.input = LogicalPlan::Projection(columns).into();
    Ok(LogicalPlan::Filter(filter))
}

/// Moves conditions down by one step. It is then applied to the steps below.
pub fn push(mut step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = step {
        conditions.splice(..0, split_conjunction_owned(filter.predicate));
        step = Arc::unwrap_or_clone(filter.input);
    }
    let schema = step.schema().clone();
    match &mut step {
        LogicalPlan::Join(join) => into_join(join, &mut conditions)?,
        LogicalPlan::TableScan(scan) => {
            for condition in conditions.iter().filter(|it| is_movable(it)) {
                if scan.source.supports_filters_pushdown(&[condition])?
                    == [TableProviderFilterPushDown::Inexact]
                {
                    scan.filters.push(condition.clone());
                }
            }
        }
        LogicalPlan::Union(union) => {
            let moved: Vec<_> = conditions.extract_if(.., |it| is_movable(it)).collect();
            for input in &mut union.inputs {
                let mut unmoved = moved.clone();
                lower(&mut unmoved, &schema, &all_columns(input), input)?;
                conditions.extend(unmoved);
            }
        }
        LogicalPlan::SubqueryAlias(alias) => {
            lower(&mut conditions, &schema, &all_columns(&alias.input), &mut alias.input)?;
        }
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            lower(&mut conditions, &schema, &all_columns(&sort.input), &mut sort.input)?;
        }
        LogicalPlan::Projection(projection) => {
            let sources: Vec<_> = projection.expr.iter().map(bare_column).collect();
            lower(&mut conditions, &schema, &sources, &mut projection.input)?;
        }
        // A test of its keys keeps or drops a whole group. Grouping sets are not bare columns.
        LogicalPlan::Aggregate(groups) => {
            let sources: Vec<_> = groups.group_expr.iter().map(bare_column).collect();
            lower(&mut conditions, &schema, &sources, &mut groups.input)?;
        }
        LogicalPlan::Window(window) => {
            let mut sources = all_columns(&window.input);
            for call in &window.window_expr {
                let keys = match call.clone().unalias_nested().data {
                    Expr::WindowFunction(call) => call.params.partition_by,
                    _ => Vec::new(),
                };
                for source in &mut sources {
                    source.take_if(|column| !keys.contains(&Expr::Column(column.clone())));
                }
            }
            lower(&mut conditions, &schema, &sources, &mut window.input)?;
        }
        _ => {}
    }
    let mut step = Arc::new(step);
    add_filter(&mut step, conditions)?;
    Ok(Arc::unwrap_or_clone(step))
}

fn add_filter(input: &mut Arc<LogicalPlan>, conditions: Vec<Expr>) -> Result<()> {
    if let Some(all) = conjunction(conditions) {
        *input = LogicalPlan::Filter(Filter::try_new(all, input.clone())?).into();
    }
    Ok(())
}

fn is_movable(condition: &Expr) -> bool {
    let has_subquery = condition.exists(|part| {
        Ok(matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::ScalarSubquery(_)))
    });
    condition.any_column_refs() && !condition.contains_outer() && matches!(has_subquery, Ok(false))
}

fn all_columns(input: &LogicalPlan) -> Vec<Option<Column>> {
    input.schema().columns().into_iter().map(Some).collect()
}

fn bare_column(expression: &Expr) -> Option<Column> {
    match expression {
        Expr::Alias(alias) => bare_column(&alias.expr),
        other => other.try_as_col().cloned(),
    }
}

/// The condition with other columns in place of its own, if there is one for each.
fn renamed(condition: &Expr, rename: impl Fn(&Column) -> Option<Column>) -> Option<Expr> {
    if !is_movable(condition) || condition.column_refs().iter().any(|it| rename(it).is_none()) {
        return None;
    }
    let renamed = condition.clone().transform_up(|part| {
        Ok(Transformed::yes(part.try_as_col().and_then(&rename).map_or(part, Expr::Column)))
    });
    renamed.ok().map(|it| it.data)
}

/// Moves conditions to a step's input. `sources` has the input's column for each column of `schema`
/// that may as well be tested there.
fn lower(
    conditions: &mut Vec<Expr>,
    schema: &DFSchema,
    sources: &[Option<Column>],
    input: &mut Arc<LogicalPlan>,
) -> Result<()> {
    let source = |column: &Column| sources.get(schema.maybe_index_of_column(column)?)?.clone();
    let mut moved = Vec::new();
    conditions.retain(|it| renamed(it, source).map(|it| moved.push(it)).is_none());
    add_filter(input, moved)
}

/// Whether it only compares columns with literals. It then cannot fail, and is not true of NULLs.
fn is_bound(condition: &Expr) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, Or};
    let is_literal = |it: &Expr| it.as_literal().is_some();
    let is_column = |it: &Expr| crate::bounds::column(it).is_some();
    match condition {
        Expr::BinaryExpr(it) => match it.op {
            And | Or => is_bound(&it.left) && is_bound(&it.right),
            Eq | Lt | LtEq | Gt | GtEq => {
                is_column(&it.left) && is_literal(&it.right)
                    || is_literal(&it.left) && is_column(&it.right)
            }
            _ => false,
        },
        Expr::Between(it) => is_column(&it.expr) && is_literal(&it.low) && is_literal(&it.high),
        Expr::InList(it) => !it.negated && is_column(&it.expr) && it.list.iter().all(is_literal),
        _ => false,
    }
}

/// The `a = b` of `(a = b AND x) OR (a = b AND y)`, without which a join compares every pair of rows.
fn common_keys(condition: &Expr) -> Vec<&Expr> {
    let branches = split_binary(condition, Operator::Or);
    let [first, others @ ..] = &branches[..] else { return Vec::new() };
    let mut keys = split_conjunction(first);
    keys.retain(|key| {
        let is_column = |side: &Expr| crate::bounds::column(side).is_some();
        matches!(key, Expr::BinaryExpr(it) if it.op == Operator::Eq && is_column(&it.left) && is_column(&it.right))
            && !others.is_empty()
            && others.iter().all(|branch| split_conjunction(branch).contains(key))
    });
    keys
}

fn into_join(join: &mut Join, conditions: &mut Vec<Expr>) -> Result<()> {
    // For each side: whether its rows come out as they are, never as NULLs, and whether a row of it
    // that matches nothing has no effect.
    let (is_intact, needs_match) = match join.join_type {
        _ if join.null_aware => ([true, false], [false, false]),
        JoinType::Inner => ([true, true], [true, true]),
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => {
            ([true, false], [false, true])
        }
        JoinType::Right => ([false, true], [true, false]),
        JoinType::Full => ([false, false], [false, false]),
        _ => return Ok(()),
    };
    let schemas = [join.left.schema().clone(), join.right.schema().clone()];
    let is_of = |side: usize, it: &Expr| {
        is_movable(it) && it.column_refs().iter().all(|it| schemas[side].is_column_from_schema(it))
    };
    let side_of = |it: &Expr| (0..2).find(|&side| is_of(side, it) && !is_of(1 - side, it));

    let mut on = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
    if join.join_type == JoinType::Inner {
        on.extend(conditions.extract_if(.., |it| is_movable(it)));
    }
    let keys: Vec<_> = on.iter().flat_map(common_keys).cloned().collect();
    on.extend(keys);
    let mut moved = [Vec::new(), Vec::new()];
    conditions.retain(|condition| {
        let Some(side) = side_of(condition) else { return true };
        // A bound that stays above the join also drops the rows of NULLs that its copy causes.
        let is_outer = matches!(join.join_type, JoinType::Left | JoinType::Right | JoinType::Full);
        if is_intact[side] || is_outer && is_bound(condition) {
            moved[side].push(condition.clone());
        }
        !is_intact[side]
    });
    on.retain(|condition| {
        let side = side_of(condition).filter(|&side| needs_match[side]);
        side.map(|side| moved[side].push(condition.clone())).is_none()
    });
    join.filter = conjunction(on);

    // A bound on one side's key holds for the rows of the other side that match it.
    let mut keys: Vec<_> = join.on.iter().map(|(left, right)| [left, right]).collect();
    for condition in join.filter.iter().flat_map(split_conjunction) {
        if let Expr::BinaryExpr(it) = condition
            && it.op == Operator::Eq
        {
            match (side_of(&it.left), side_of(&it.right)) {
                (Some(0), Some(1)) => keys.push([&it.left, &it.right]),
                (Some(1), Some(0)) => keys.push([&it.right, &it.left]),
                _ => {}
            }
        }
    }
    let implied = [0, 1].map(|side| {
        let partner = |column: &Column| {
            let pair = keys.iter().find(|pair| pair[1 - side].try_as_col() == Some(column))?;
            pair[side].try_as_col().cloned()
        };
        let bounds = moved[1 - side].iter().filter(|it| needs_match[side] && is_bound(it));
        bounds.filter_map(|it| renamed(it, partner)).collect::<Vec<_>>()
    });
    let inputs = [&mut join.left, &mut join.right].into_iter().zip(moved).zip(implied);
    for ((input, moved), implied) in inputs {
        add_filter(input, [implied, moved].concat())?;
    }
    Ok(())
}
