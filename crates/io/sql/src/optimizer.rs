//! The allow-list of query optimization rules.
//!
//! Several of DataFusion's rules change a query's answer, and which ones depends on the others. So
//! a query of the books gets only what it cannot run without, what keeps it within its memory, and
//! what narrows a scan. [`rules`] gives the reason for each. None uses statistics or simplifies a
//! condition, and [`physical`] has none of DataFusion's rules at all.
//!
//! `tests/ports/sql/random_queries.py` of the `tallydb` crate compares random queries with a real
//! PostgreSQL. Run it for long before adding a rule, or upgrading DataFusion.

mod filters;
mod keys;
mod physical;
mod shared;
mod string_agg;
mod subqueries;

use std::{mem, sync::Arc};

use datafusion::{
    common::{
        DFSchema, Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::{SessionState, SessionStateBuilder},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Aggregate, Distinct, DistinctOn, Expr, ExprFunctionExt, FetchType, Filter, LogicalPlan,
        Projection, SkipType, Sort, Window, WindowFrame, expr_rewriter::NamePreserver, ident, lit,
        simplify::SimplifyContext,
    },
    optimizer::{
        ApplyOrder::{self, BottomUp, TopDown},
        OptimizerConfig, OptimizerRule,
        decorrelate_predicate_subquery::DecorrelatePredicateSubquery,
        extract_equijoin_predicate::ExtractEquijoinPredicate,
        optimize_projections::OptimizeProjections,
        scalar_subquery_to_join::ScalarSubqueryToJoin,
        simplify_expressions::ExprSimplifier,
    },
};

pub use self::{keys::WithoutKeys, shared::share, string_agg::SortingStringAgg};
use crate::dialect::unsupported;

/// `state`, with only the rules that are allowed.
pub fn restrict(mut state: SessionState) -> SessionState {
    // The guards hold for the order below, and not for a rule that sees a later one's work.
    state.config_mut().options_mut().optimizer.max_passes = 1;
    SessionStateBuilder::new_from_existing(state)
        .with_optimizer_rules(rules())
        .with_physical_optimizer_rules(vec![Arc::new(physical::OneStream)])
        .build()
}

fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![
        // `now()`, limits and the bounds of a scan must be literals.
        Arc::new(Rule("fold_constants", BottomUp, fold_constants)),
        Arc::new(Rule("check_window_arguments", BottomUp, check_window_arguments)),
        // Otherwise `FROM a, b, c` may hold every pair of `a` and `b` in memory.
        Arc::new(Rule("order_tables", BottomUp, filters::order_tables)),
        // A subquery can run only as a join. The first rule refuses what the others get wrong.
        Arc::new(Rule("check_subqueries", BottomUp, subqueries::check)),
        // Nothing executes `DISTINCT`, or a key that is named twice.
        Arc::new(Rule("group_distinct_rows", BottomUp, group_distinct_rows)),
        Arc::new(DecorrelatePredicateSubquery::new()),
        Arc::new(ScalarSubqueryToJoin::new()),
        Arc::new(Rule("check_joined", BottomUp, subqueries::check_joined)),
        // A scan reads only the accounts and the times that can pass its filters.
        Arc::new(Rule("push_filters", TopDown, filters::push)),
        // Otherwise a join compares every pair of rows.
        Arc::new(ExtractEquijoinPredicate::new()),
        Arc::new(Rule("check_not_in", BottomUp, subqueries::check_not_in)),
        // Otherwise the ten largest of a table need room on disk for all of it.
        Arc::new(Rule("limit_sorts", BottomUp, limit_sorts)),
        // Joins and windows cannot spill, so they must not hold columns that nobody wants.
        Arc::new(Rule("forget_keys", BottomUp, keys::forget)),
        Arc::new(OptimizeProjections::new()),
        // A computed key becomes a column, and a converted one would have its source's name.
        Arc::new(Rule("name_join_keys", BottomUp, name_join_keys)),
    ]
}

/// A rule of our own: its name, and what it makes of each step of a plan.
#[derive(Debug)]
struct Rule(&'static str, ApplyOrder, fn(LogicalPlan, &dyn OptimizerConfig) -> Result<LogicalPlan>);

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.0
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(self.1)
    }

    fn rewrite(
        &self,
        step: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        self.2(step, config).map(Transformed::yes)
    }
}

/// Computes what does not depend on any row. If that fails, it is left to fail if a row needs it.
fn fold_constants(step: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let context = SimplifyContext::builder()
        .with_schema(Arc::new(DFSchema::empty()))
        .with_config_options(config.options())
        .with_query_execution_start_time(config.query_execution_start_time());
    let simplifier = ExprSimplifier::new(context.build());
    let fold = |part: Expr| {
        let mut is_constant = !matches!(
            part,
            Expr::Literal(..)
                | Expr::Column(_)
                | Expr::OuterReferenceColumn(..)
                | Expr::Placeholder(_)
                | Expr::Alias(_)
                | Expr::GroupingSet(_)
                | Expr::AggregateFunction(_)
                | Expr::WindowFunction(_)
                | Expr::Exists(_)
                | Expr::InSubquery(_)
                | Expr::ScalarSubquery(_)
        );
        part.apply_children(|operand| {
            is_constant &= matches!(operand, Expr::Literal(..));
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(match is_constant.then(|| simplifier.simplify(part.clone())) {
            Some(Ok(value @ Expr::Literal(..))) => Transformed::yes(value),
            _ => Transformed::no(part),
        })
    };
    let names = NamePreserver::new(&step);
    let fold_named = |expression: Expr| {
        let name = names.save(&expression);
        Ok(expression.transform_up(fold)?.update_data(|it| name.restore(it)))
    };
    let folded = step.map_expressions(|expression| match expression {
        Expr::GroupingSet(_) => expression.map_children(fold_named),
        _ => fold_named(expression),
    });
    Ok(folded?.data)
}

/// DataFusion takes a number of rows that is NULL for 0.
fn check_window_arguments(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let LogicalPlan::Window(window) = &step else { return Ok(step) };
    for call in &window.window_expr {
        if let Expr::WindowFunction(call) = call.clone().unalias_nested().data
            && let ("lag" | "lead" | "nth_value", [_, rows, ..]) | ("ntile", [rows]) =
                (call.fun.name(), &call.params.args[..])
            && rows.as_literal().is_some_and(|it| it.is_null())
        {
            return Err(unsupported(format!("{} with NULL as its number", call.fun.name())));
        }
    }
    Ok(step)
}

/// DataFusion's own rule drops a `DISTINCT` if it believes that the rows have a key.
fn group_distinct_rows(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let (input, keys, aggregates) = match step {
        LogicalPlan::Distinct(Distinct::On(distinct)) => return first_of_each(distinct),
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let keys = columns(input.schema());
            (input, keys, Vec::new())
        }
        LogicalPlan::Aggregate(groups) => (groups.input, groups.group_expr, groups.aggr_expr),
        _ => return Ok(step),
    };
    let mut distinct = Vec::new();
    for key in keys {
        if !distinct.contains(&key) {
            distinct.push(key);
        }
    }
    Aggregate::try_new(input, distinct, aggregates).map(LogicalPlan::Aggregate)
}

/// `DISTINCT ON`: numbers the rows of each key, and keeps the first.
fn first_of_each(distinct: DistinctOn) -> Result<LogicalPlan> {
    const NUMBER: &str = "distinct on";
    let order = distinct.sort_expr.unwrap_or_default();
    let number = row_number()
        .partition_by(distinct.on_expr)
        .order_by(order.clone())
        .window_frame(WindowFrame::new(Some(true)))
        .build()?;
    let numbered = Window::try_new(vec![number.alias(NUMBER)], distinct.input)?;
    let first = Filter::try_new(ident(NUMBER).eq(lit(1u64)), LogicalPlan::Window(numbered).into())?;
    let mut rows = LogicalPlan::Filter(first);
    if !order.is_empty() {
        rows = LogicalPlan::Sort(Sort { expr: order, input: rows.into(), fetch: None });
    }
    Projection::try_new_with_schema(distinct.select_expr, rows.into(), distinct.schema)
        .map(LogicalPlan::Projection)
}

/// Has a sort that is directly under a limit keep only the rows that the limit can reach.
fn limit_sorts(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    fn keep(step: &mut Arc<LogicalPlan>, rows: usize) {
        match Arc::make_mut(step) {
            LogicalPlan::Sort(sort) => sort.fetch = Some(rows),
            LogicalPlan::Projection(projection) => keep(&mut projection.input, rows),
            _ => {}
        }
    }
    let LogicalPlan::Limit(mut limit) = step else { return Ok(step) };
    if let SkipType::Literal(skip) = limit.get_skip_type()?
        && let FetchType::Literal(Some(fetch @ 1..)) = limit.get_fetch_type()?
    {
        keep(&mut limit.input, skip.saturating_add(fetch));
    }
    Ok(LogicalPlan::Limit(limit))
}

fn name_join_keys(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let LogicalPlan::Join(mut join) = step else { return Ok(step) };
    for (index, (left, right)) in join.on.iter_mut().enumerate() {
        for (side, key) in [("left", left), ("right", right)] {
            if key.try_as_col().is_none() {
                *key = mem::take(key).alias(format!("{side} key {index}"));
            }
        }
    }
    Ok(LogicalPlan::Join(join))
}

fn columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}
