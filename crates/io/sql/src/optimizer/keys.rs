//! Keeps functional dependencies away from whatever would act on them.
//!
//! DataFusion notes that a `GROUP BY` makes its key unique, and still believes so after a join has
//! repeated the rows. No table has a key, so there is little to lose by forgetting them all.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use datafusion::{
    common::{FunctionalDependencies, Result},
    logical_expr::{
        LogicalPlan, Projection,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
    },
    optimizer::OptimizerConfig,
    sql::sqlparser::ast::TableFactor,
};

use crate::dialect;

/// Has the planner of one query see no key in anything in `FROM`. It would add the columns that a
/// key determines to `GROUP BY`, and give a window that is ordered by a key another frame.
/// This is also the one place at which a subquery's columns can be given back their names.
#[derive(Debug, Default)]
pub struct WithoutKeys {
    /// Set while handing a relation back to the planner, which first offers it here again.
    is_handed_back: AtomicBool,
}

impl RelationPlanner for WithoutKeys {
    fn plan_relation(
        &self,
        relation: TableFactor,
        planner: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_handed_back.fetch_not(Ordering::Relaxed) {
            return Ok(RelationPlanning::Original(relation.into()));
        }
        let plan = without_keys(dialect::restore_names(planner.plan(relation)?)?)?;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, None).into()))
    }
}

/// Guards `OptimizeProjections`, which takes the columns that a key determines out of `GROUP BY`.
pub fn forget(step: LogicalPlan, _: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(mut groups) = step else { return Ok(step) };
    groups.input = without_keys(Arc::unwrap_or_clone(groups.input))?.into();
    Ok(LogicalPlan::Aggregate(groups))
}

fn without_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    if plan.schema().functional_dependencies().is_empty() {
        return Ok(plan);
    }
    let schema = (**plan.schema()).clone();
    let schema = Arc::new(schema.with_functional_dependencies(FunctionalDependencies::empty())?);
    if let LogicalPlan::SubqueryAlias(mut alias) = plan {
        alias.schema = schema;
        return Ok(LogicalPlan::SubqueryAlias(alias));
    }
    Projection::try_new_with_schema(super::columns(&schema), plan.into(), schema)
        .map(LogicalPlan::Projection)
}
