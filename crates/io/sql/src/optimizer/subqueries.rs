//! The allow-list of subqueries that DataFusion makes into joins (decorrelation).
//!
//! It lifts the conditions that name the outer row out of the subquery, into a join. That is right
//! only if nothing between them and the subquery's result depends on which other rows there are.

use std::{collections::HashSet, sync::Arc};

use datafusion::{
    common::{
        Column, DFSchema, Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        Distinct, Expr, FetchType, LogicalPlan, Projection, SkipType, Subquery, lit,
        utils::{merge_schema, split_conjunction},
        when,
    },
    optimizer::OptimizerConfig,
};

use crate::dialect::unsupported;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Exists,
    In,
    Scalar,
}

pub fn check(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let outer = merge_schema(&step.inputs());
    let checked = step.map_expressions(|expression| {
        expression.transform_up(|mut part| {
            match &mut part {
                Expr::Exists(it) => check_one(&it.subquery, Kind::Exists, &outer)?,
                Expr::ScalarSubquery(it) => check_one(it, Kind::Scalar, &outer)?,
                Expr::InSubquery(it) => {
                    check_one(&it.subquery, Kind::In, &outer)?;
                    if it.negated {
                        it.subquery.subquery = nullable(&it.subquery.subquery)?;
                    }
                }
                _ => {}
            }
            Ok(Transformed::yes(part))
        })
    });
    Ok(checked?.data)
}

/// `NOT IN` minds NULLs only if a column is declared to have them, though a function can make one.
fn nullable(list: &Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let values = super::columns(list.schema()).into_iter().enumerate();
    let values = values.map(|(n, it)| Ok(when(lit(true), it).end()?.alias(format!("listed {n}"))));
    let values = Projection::try_new(values.collect::<Result<_>>()?, list.clone())?;
    Ok(LogicalPlan::Projection(values).into())
}

/// Names the subqueries that could not be made into joins.
pub fn check_joined(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let is_left = |part: &Expr| {
        Ok(match part {
            Expr::ScalarSubquery(it) => !it.outer_ref_columns.is_empty(),
            _ => matches!(part, Expr::Exists(_) | Expr::InSubquery(_)),
        })
    };
    step.apply_expressions(|expression| match expression.exists(is_left)? {
        true => Err(unsupported(match step {
            LogicalPlan::Filter(_) => "a correlated aggregate of rows that = does not match by a column",
            _ => "EXISTS outside WHERE and HAVING, a correlated subquery in ON or in an aggregate, or \
                a correlated aggregate of rows that = does not match by a column,",
        })),
        false => Ok(TreeNodeRecursion::Continue),
    })?;
    Ok(step)
}

/// Only a hash join on one key minds the NULLs of `NOT IN`.
pub fn check_not_in(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    match &step {
        LogicalPlan::Join(it) if it.null_aware && (it.on.len() != 1 || it.filter.is_some()) => {
            Err(unsupported("NOT IN (SELECT ...) of a constant, or of this type (use NOT EXISTS),"))
        }
        _ => Ok(step),
    }
}

/// The columns of outer queries that a plan names, apart from those in its own subqueries.
fn outer_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut found = Vec::new();
    plan.apply(|step| {
        step.apply_expressions(|expression| {
            expression.apply(|part| {
                if let Expr::OuterReferenceColumn(_, column) = part {
                    found.push(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(found)
}

fn check_one(subquery: &Subquery, kind: Kind, outer: &DFSchema) -> Result<()> {
    let refuse = |what| Err(unsupported(format!("a correlated subquery with {what}")));
    if !outer_columns(&subquery.subquery)?.iter().all(|it| outer.has_column(it)) {
        return refuse("a column from two levels out");
    }
    // The steps from the result down to the last that names the outer row.
    let (mut step, mut above) = (&*subquery.subquery, Vec::new());
    let mut lifted = HashSet::new();
    while !outer_columns(step)?.is_empty() {
        let has = |is_it: fn(&LogicalPlan) -> bool| above.iter().copied().any(is_it);
        match step {
            LogicalPlan::Filter(filter) => {
                let conditions = split_conjunction(&filter.predicate).into_iter();
                lifted.extend(
                    conditions.filter(|it| it.contains_outer()).flat_map(Expr::column_refs),
                );
            }
            _ if step.contains_outer_reference() => {
                return refuse("an outer column elsewhere than in WHERE or HAVING");
            }
            LogicalPlan::Projection(_) => {}
            LogicalPlan::Distinct(Distinct::All(_)) if kind != Kind::Scalar => {}
            LogicalPlan::Limit(limit)
                if kind == Kind::Exists
                    && above.is_empty()
                    && matches!(limit.get_skip_type()?, SkipType::Literal(0))
                    && matches!(limit.get_fetch_type()?, FetchType::Literal(_)) => {}
            LogicalPlan::Limit(_) => return refuse("LIMIT or OFFSET"),
            LogicalPlan::Aggregate(groups) => match &groups.group_expr[..] {
                _ if has(|it| matches!(it, LogicalPlan::Aggregate(_))) => {
                    return refuse("an aggregate of aggregates");
                }
                [Expr::GroupingSet(_), ..] => return refuse("ROLLUP, CUBE or GROUPING SETS"),
                [] if kind != Kind::Scalar => {
                    return refuse("an aggregate but no GROUP BY, in EXISTS or IN,");
                }
                [] if has(|it| matches!(it, LogicalPlan::Filter(_))) => {
                    return refuse("HAVING but no GROUP BY");
                }
                _ => {}
            },
            LogicalPlan::Window(_) => return refuse("a window function"),
            LogicalPlan::Sort(_) | LogicalPlan::Distinct(_) => {
                return refuse("ORDER BY or DISTINCT");
            }
            _ => return refuse("an outer column inside FROM or a set operation"),
        }
        above.push(step);
        step = step.inputs()[0];
    }
    // The join finds the lifted columns among the subquery's results, by their names alone.
    let mut results: Vec<_> = lifted.iter().map(|it| (it.name.clone(), Some(*it))).collect();
    for step in above {
        if let LogicalPlan::Projection(projection) = step {
            let names = projection.schema.fields().iter().map(|it| it.name().clone());
            results.extend(names.zip(projection.expr.iter().map(Expr::try_as_col)));
        }
    }
    let is_ambiguous = |column: &&Column| {
        results.iter().any(|(name, source)| *name == column.name && *source != Some(*column))
    };
    if lifted.iter().any(is_ambiguous) {
        return refuse("two columns of one name, among its results and those that it matches,");
    }
    Ok(())
}
