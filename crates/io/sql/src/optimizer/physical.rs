//! Makes a physical plan executable, without inferring anything about its rows.
//!
//! Each of DataFusion's operators says which of its columns are sorted, constant or equal, and the
//! next one skips work on the strength of that. Some of those claims are false, as after an outer
//! join. Here no operator hears them, and one that needs an order always gets a sort.
//!
//! A table's ranges are read in parallel. From there on the rows are one stream, so they keep their
//! order, and no operator depends on how they are partitioned.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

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
        joins::NestedLoopJoinExec, replace_children_if_necessary, sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::yield_now;

/// How many pairs of rows a nested loop join compares between two chances to stop it.
const PAIRS_AT_ONCE: usize = 1 << 23;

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
    let mut inputs: Vec<_> = step.children().into_iter().cloned().collect();
    if step.is::<NestedLoopJoinExec>()
        && let [left, right] = &mut inputs[..]
    {
        let left_rows = Arc::new(AtomicUsize::new(0));
        *left = OpaqueExec::over(left.clone(), Role::Left(left_rows.clone()));
        *right = OpaqueExec::over(right.clone(), Role::Right(left_rows));
    } else {
        inputs = inputs.into_iter().map(|it| OpaqueExec::over(it, Role::Plain)).collect();
    }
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
    role: Role,
    properties: Arc<PlanProperties>,
}

/// A nested loop join compares a batch from its right with all the rows from its left, and does not
/// yield unless some pairs match. So the more rows the left has, the smaller those batches must be.
#[derive(Clone, Debug)]
enum Role {
    Plain,
    /// Counts the rows.
    Left(Arc<AtomicUsize>),
    /// Cuts batches up by that count, and yields before each piece.
    Right(Arc<AtomicUsize>),
}

impl OpaqueExec {
    fn over(mut input: Step, role: Role) -> Step {
        if input.output_partitioning().partition_count() != 1 {
            input = Arc::new(CoalescePartitionsExec::new(input));
        }
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(1),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, role, properties: properties.into() })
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
        Ok(Self::over(children.swap_remove(0), self.role.clone()))
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = make_cooperative(self.input.execute(part, context)?);
        let batches = match self.role.clone() {
            Role::Plain => return Ok(batches),
            Role::Left(rows) => batches
                .inspect_ok(move |batch| {
                    rows.fetch_add(batch.num_rows(), Relaxed);
                })
                .boxed(),
            Role::Right(left_rows) => batches
                .map_ok(move |batch| {
                    let most = PAIRS_AT_ONCE.div_ceil(left_rows.load(Relaxed).max(1));
                    stream::iter((0..batch.num_rows()).step_by(most)).then(move |start| {
                        let piece = batch.slice(start, most.min(batch.num_rows() - start));
                        async move {
                            yield_now().await;
                            Result::<_>::Ok(piece)
                        }
                    })
                })
                .try_flatten()
                .boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.input.schema(), batches)))
    }
}
