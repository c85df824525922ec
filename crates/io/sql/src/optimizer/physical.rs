//! Makes a physical plan executable, without inferring anything about its rows.
//!
//! Each of DataFusion's operators says which of its columns are sorted, constant or equal, and the
//! next one skips work on the strength of that. Some of those claims are false, as after an outer
//! join. Here no operator hears them, and one that needs an order always gets a sort.
//!
//! A table's ranges are read in parallel. From there on the rows are one stream, so they keep their
//! order, and no operator depends on how they are partitioned.

use std::{fmt, sync::Arc};

use datafusion::{
    common::{
        Result,
        config::ConfigOptions,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
        PlanProperties, coalesce_partitions::CoalescePartitionsExec, coop::make_cooperative,
        replace_children_if_necessary, sorts::sort::SortExec,
    },
};

type Step = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub struct OneStream;

impl PhysicalOptimizerRule for OneStream {
    fn name(&self) -> &str {
        "one_stream"
    }

    fn optimize(&self, plan: Step, _: &ConfigOptions) -> Result<Step> {
        Ok(plan.transform_up(|step| supply(step).map(Transformed::yes))?.data)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Gives a step its inputs as it needs them.
fn supply(step: Step) -> Result<Step> {
    let inputs: Vec<_> = step.children().into_iter().cloned().map(OpaqueExec::over).collect();
    // What order it asks for depends on what it believes of its inputs.
    let step = replace_children_if_necessary(step, inputs.clone())?;
    let sorted =
        inputs.into_iter().zip(step.required_input_ordering()).map(|(input, order)| match order {
            Some(order) => Arc::new(SortExec::new(order.into_single().into(), input)),
            None => input,
        });
    replace_children_if_necessary(step, sorted.collect())
}

/// Passes rows on as one stream, of which nothing is known. It also yields now and then, so that a
/// query can be stopped in the middle of a long join.
#[derive(Debug)]
struct OpaqueExec {
    input: Step,
    properties: Arc<PlanProperties>,
}

impl OpaqueExec {
    fn over(mut input: Step) -> Step {
        if input.output_partitioning().partition_count() != 1 {
            input = Arc::new(CoalescePartitionsExec::new(input));
        }
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(1),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, properties: properties.into() })
    }
}

impl DisplayAs for OpaqueExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for OpaqueExec {
    fn name(&self) -> &str {
        "OpaqueExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Step> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Step>) -> Result<Step> {
        Ok(Self::over(children.swap_remove(0)))
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(part, context).map(make_cooperative)
    }
}
