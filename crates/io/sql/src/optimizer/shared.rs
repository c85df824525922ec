//! Runs a `WITH` query once, however often it is named, if two runs could give different rows.
//!
//! DataFusion copies its plan to each place. The rows of a table come in no fixed order, so two
//! copies may number them differently, or keep different ones under a limit.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    catalog::{Session, TableProvider},
    common::{
        DataFusionError, Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    datasource::{TableType, provider_as_source},
    execution::{
        SendableRecordBatchStream, SessionState, TaskContext,
        memory_pool::{MemoryConsumer, MemoryReservation},
    },
    logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder},
    physical_plan::{
        ExecutionPlan, execute_stream,
        stream::RecordBatchStreamAdapter,
        streaming::{PartitionStream, StreamingTableExec},
    },
};
use futures::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use tokio::sync::OnceCell;

/// Replaces the copies of each such query with scans of one table.
pub fn share(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let (mut seen, mut repeated) = (Vec::new(), Vec::new());
    plan.apply_with_subqueries(|step| {
        if matches!(step, LogicalPlan::SubqueryAlias(_))
            && depends_on_order(step)?
            && step.all_out_ref_exprs().is_empty()
        {
            if seen.contains(step) {
                repeated.push((step.clone(), None));
                // What lies within a second copy will not be run again.
                return Ok(TreeNodeRecursion::Jump);
            }
            seen.push(step.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    replace(plan, &mut repeated, state)
}

/// `repeated` has each query, and the scan that replaces it once that has been made.
fn replace(
    plan: LogicalPlan,
    repeated: &mut [(LogicalPlan, Option<LogicalPlan>)],
    state: &SessionState,
) -> Result<LogicalPlan> {
    let replaced = plan.transform_down_with_subqueries(|step| {
        let found = repeated.iter().position(|(query, _)| *query == step);
        let (Some(index), LogicalPlan::SubqueryAlias(named)) = (found, &step) else {
            return Ok(Transformed::no(step));
        };
        let scan = match repeated[index].1.clone() {
            Some(scan) => scan,
            None => {
                let plan = state.optimize(&replace((*named.input).clone(), repeated, state)?)?;
                let table = provider_as_source(Arc::new(Once { plan, rows: OnceCell::new() }));
                // DataFusion compares scans by name, and runs only one of two equal subqueries.
                let scan = LogicalPlanBuilder::scan(format!("shared_{index}"), table, None)?;
                scan.alias(named.alias.clone())?.build()?
            }
        };
        repeated[index].1 = Some(scan.clone());
        Ok(Transformed::yes(scan))
    });
    Ok(replaced?.data)
}

fn depends_on_order(plan: &LogicalPlan) -> Result<bool> {
    let is_ordered = |part: &Expr| {
        let Expr::AggregateFunction(call) = part else { return Ok(false) };
        Ok(matches!(call.func.name(), "string_agg" | "first_value" | "last_value" | "nth_value"))
    };
    let found = plan.apply_with_subqueries(|step| {
        let depends = match step {
            LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
            LogicalPlan::Distinct(distinct) => matches!(distinct, Distinct::On(_)),
            LogicalPlan::Aggregate(groups) => {
                // A sum of doubles is rounded at each step.
                groups.schema.fields().iter().any(|it| it.data_type().is_floating())
                    || groups.aggr_expr.iter().any(|it| it.exists(is_ordered).unwrap_or(true))
            }
            _ => false,
        };
        Ok(if depends { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(found? == TreeNodeRecursion::Stop)
}

type Rows = Shared<
    BoxFuture<'static, Result<Arc<(Vec<RecordBatch>, MemoryReservation)>, Arc<DataFusionError>>>,
>;

/// A table with the rows of one run of an optimized plan.
struct Once {
    plan: LogicalPlan,
    rows: OnceCell<Rows>,
}

async fn collect(
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
) -> Result<(Vec<RecordBatch>, MemoryReservation)> {
    let memory = MemoryConsumer::new("WITH").register(context.memory_pool());
    let (mut stream, mut batches) = (execute_stream(plan, context)?, Vec::new());
    while let Some(batch) = stream.try_next().await? {
        let arrays = batch.columns().iter().map(|it| it.to_data().get_slice_memory_size());
        memory.try_grow(arrays.sum::<Result<usize, _>>()?)?;
        batches.push(batch);
    }
    Ok((batches, memory))
}

#[async_trait]
impl TableProvider for Once {
    fn schema(&self) -> SchemaRef {
        self.plan.schema().inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let start = || async {
            let plan = session.query_planner().create_physical_plan(&self.plan, session).await?;
            let rows = collect(plan, session.task_ctx());
            Ok::<_, DataFusionError>(
                rows.map(|it| it.map(Arc::new).map_err(Arc::new)).boxed().shared(),
            )
        };
        let rows = self.rows.get_or_try_init(start).await?.clone();
        let reader = Arc::new(Reader { schema: self.schema(), rows });
        let scan =
            StreamingTableExec::try_new(self.schema(), vec![reader], projection, [], false, limit);
        Ok(Arc::new(scan?))
    }
}

struct Reader {
    schema: SchemaRef,
    rows: Rows,
}

impl PartitionStream for Reader {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = stream::once(self.rows.clone()).map_err(DataFusionError::Shared);
        let batches = batches.map_ok(|rows| {
            stream::iter((0..rows.0.len()).map(move |index| Ok(rows.0[index].clone())))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches.try_flatten()))
    }
}

impl fmt::Debug for Once {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.plan.fmt(formatter)
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.schema.fmt(formatter)
    }
}
