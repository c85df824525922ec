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
    arrow::array::RecordBatch,
    common::{
        Result,
        config::ConfigOptions,
        hash_utils::{RandomState, create_hashes},
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
        PlanProperties,
        coalesce_partitions::CoalescePartitionsExec,
        joins::{HashJoinExec, NestedLoopJoinExec},
        replace_children_if_necessary,
        sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::{coop::consume_budget, yield_now};

use crate::spill;

/// How many pairs of rows a join compares between two chances to stop it.
const PAIRS_AT_ONCE: usize = 1 << 23;
/// So many that a join of distinct keys, of any size that fits in memory, keeps its batches whole.
const BUCKETS: usize = 4096;

type Step = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub struct OneStream;

impl PhysicalOptimizerRule for OneStream {
    fn name(&self) -> &str {
        "one_stream"
    }

    fn optimize(&self, plan: Step, _: &ConfigOptions) -> Result<Step> {
        let plan = plan.transform_up(|step| supply(step).map(Transformed::yes))?.data;
        // The last step needs its `context_for` too.
        Ok(OpaqueExec::over(plan, Role::Plain))
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Gives a step its inputs as it needs them.
fn supply(step: Step) -> Result<Step> {
    let mut inputs: Vec<_> = step.children().into_iter().cloned().collect();
    let keys = match step.downcast_ref::<HashJoinExec>() {
        Some(join) => Some(join.on()),
        None => step.is::<NestedLoopJoinExec>().then_some(&[][..]),
    };
    if let (Some(keys), [left, right]) = (keys, &mut inputs[..]) {
        let (left_keys, right_keys) = keys.iter().cloned().unzip();
        let left_rows: Arc<[_]> = (0..BUCKETS).map(|_| AtomicUsize::new(0)).collect();
        let side = |keys| Side { keys, left_rows: left_rows.clone() };
        *left = OpaqueExec::over(left.clone(), Role::Left(side(left_keys)));
        *right = OpaqueExec::over(right.clone(), Role::Right(side(right_keys)));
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

/// Takes the disk away from a nested loop join, and gives it back to the steps below.
fn context_for(step: &Step, above: Arc<TaskContext>) -> Result<Arc<TaskContext>> {
    let with_disk = above.session_config().get_extension::<TaskContext>().unwrap_or(above);
    if !step.is::<NestedLoopJoinExec>() {
        return Ok(with_disk);
    }
    let config = with_disk.session_config().clone().with_extension(with_disk.clone());
    Ok(Arc::new(spill::without_disk(&with_disk)?.with_session_config(config)))
}

/// Passes rows on as one stream, of which nothing is known. It also yields now and then, so that a
/// query can be stopped in the middle of a long join.
#[derive(Debug)]
struct OpaqueExec {
    input: Step,
    role: Role,
    properties: Arc<PlanProperties>,
}

/// A join compares each row of a batch from its right with all the rows from its left that have the
/// same key, or with all of them if it has no key. It does not yield unless some pairs come out. So
/// the more such rows the left has, the smaller those batches must be.
#[derive(Clone, Debug)]
enum Role {
    Plain,
    /// Counts the rows.
    Left(Side),
    /// Cuts batches up by those counts, and yields before each piece.
    Right(Side),
}

#[derive(Clone, Debug)]
struct Side {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    /// How many rows the left has, by the hash of their keys.
    left_rows: Arc<[AtomicUsize]>,
}

impl Side {
    /// The count that each row belongs to.
    fn counts(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = &AtomicUsize>> {
        let keys = self.keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(keys.collect::<Result<Vec<_>>>()?, &RandomState::default(), &mut hashes)?;
        Ok(hashes.into_iter().map(|hash| &self.left_rows[hash as usize % BUCKETS]))
    }

    fn count(&self, batch: RecordBatch) -> Result<RecordBatch> {
        for count in self.counts(&batch)? {
            count.fetch_add(1, Relaxed);
        }
        Ok(batch)
    }

    fn cut(&self, batch: RecordBatch) -> Result<Vec<RecordBatch>> {
        let (mut pieces, mut start, mut pairs) = (Vec::new(), 0, 0);
        for (count, end) in self.counts(&batch)?.zip(1..) {
            pairs += count.load(Relaxed);
            if pairs >= PAIRS_AT_ONCE || end == batch.num_rows() {
                pieces.push(batch.slice(start, end - start));
                (start, pairs) = (end, 0);
            }
        }
        Ok(pieces)
    }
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
        let context = context_for(&self.input, context)?;
        // A task may do only so much before it yields. DataFusion's `make_cooperative` spends some
        // of that before it asks for a batch, so that a deep plan never reaches its tables.
        let batches = self.input.execute(part, context)?.then(|batch| async {
            consume_budget().await;
            batch
        });
        let batches = match self.role.clone() {
            Role::Plain => batches.boxed(),
            Role::Left(side) => batches.map(move |batch| side.count(batch?)).boxed(),
            Role::Right(side) => batches
                .map(move |batch| side.cut(batch?))
                .map_ok(|pieces| {
                    stream::iter(pieces).then(|piece| async {
                        yield_now().await;
                        Result::<_>::Ok(piece)
                    })
                })
                .try_flatten()
                .boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.input.schema(), batches)))
    }
}
