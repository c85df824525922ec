//! DataFusion, set up to read the tables and nothing else.

use std::sync::Arc;

use datafusion::{
    arrow::datatypes::Field,
    common::{
        Result,
        tree_node::{Transformed, TreeNode},
    },
    execution::{
        SendableRecordBatchStream, SessionState, object_store::ObjectStoreUrl,
        runtime_env::RuntimeEnvBuilder,
    },
    logical_expr::LogicalPlan,
    physical_plan::{ExecutionPlan, coop::CooperativeExec, execute_stream},
    prelude::{SQLOptions, SessionConfig, SessionContext},
    sql::{parser, sqlparser::ast},
};
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;

use crate::{
    catalog,
    dialect::{self, Zone},
    optimizer,
    session::{Facts, Snapshot},
    size, spill, statement, tables,
};

pub const DATABASE: &str = "tallydb";
/// The Postgres whose catalog is imitated. Clients choose their queries by it.
pub const VERSION: &str = concat!("16.0 (TallyDB ", env!("CARGO_PKG_VERSION"), ")");

/// A query whose parameters may still be missing.
#[derive(Clone)]
pub struct Plan {
    pub logical: LogicalPlan,
    is_of_catalog: bool,
}

impl Plan {
    pub fn columns(&self) -> Vec<Field> {
        self.logical.schema().fields().iter().map(|it| (**it).clone()).collect()
    }
}

pub struct Engine {
    /// For queries of the catalog, which are answered loosely, with all of DataFusion's rules.
    catalog: SessionContext,
    books: SessionContext,
    /// Bends the catalog queries of known tools into ones that DataFusion can plan.
    pub lenient: PostgresCompatibilityParser,
}

impl Engine {
    pub async fn new(runtime: RuntimeEnvBuilder) -> Result<Self> {
        let runtime = runtime.build_arc()?;
        runtime.deregister_object_store(ObjectStoreUrl::local_filesystem().as_ref())?;
        let config = SessionConfig::new()
            .with_default_catalog_and_schema(DATABASE, "public")
            .with_information_schema(true)
            .with_target_partitions(1)
            .with_batch_size(spill::BATCH_ROWS)
            // The pool keeps room for merging. This would be taken by every sort, on every thread.
            .with_sort_spill_reservation_bytes(0)
            // Tools wrap a query in another, and expect its order to hold, as it does in PostgreSQL.
            .set_bool("datafusion.sql_parser.enable_subquery_sort_elimination", false)
            .set_str("datafusion.execution.time_zone", "+00:00")
            .set_bool("datafusion.sql_parser.parse_float_as_decimal", true);
        let context = SessionContext::new_with_config_rt(config, runtime);
        tables::register(&context).await?;
        catalog::register(&context).await?;
        dialect::register(&context);
        context.register_udaf(optimizer::SortingStringAgg::default().into());
        let books = SessionContext::new_with_state(optimizer::restrict(context.state()));
        Ok(Self { catalog: context, books, lenient: PostgresCompatibilityParser::new() })
    }

    fn state(&self, is_of_catalog: bool) -> SessionState {
        if is_of_catalog { self.catalog.state() } else { self.books.state() }
    }

    pub async fn plan(&self, mut query: ast::Statement) -> Result<Plan> {
        let is_of_catalog = statement::is_of_catalog(&query);
        let mut state = self.state(is_of_catalog);
        if is_of_catalog {
            dialect::catalog::rewrite(&mut query)?;
        } else {
            state.register_relation_planner(Arc::new(optimizer::WithoutKeys::default()))?;
            dialect::rewrite(&mut query)?;
        }
        let query = parser::Statement::Statement(Box::new(query));
        let plan = state.statement_to_plan(query).await?;
        size::check_plan(&plan)?;
        // The parser has refused writes already. This holds even if it missed one.
        let reads = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false);
        reads.with_allow_statements(false).verify_plan(&plan)?;
        Ok(Plan { logical: plan, is_of_catalog })
    }

    /// Settles a plan's types and pushes its filters down.
    pub fn optimize(&self, plan: &Plan, zone: Option<&Zone>, facts: &Facts) -> Result<Plan> {
        let (state, mut logical) = (self.state(plan.is_of_catalog), plan.logical.clone());
        if !plan.is_of_catalog {
            (logical, _) = dialect::bind(logical)?;
            if let Some(zone) = zone {
                logical = dialect::localize(logical, zone)?;
            }
            // `postgres_fdw` sets this search path, on which PostgreSQL would find none of the tables.
            if facts.schema == Some("pg_catalog") {
                logical = dialect::as_foreign(logical)?;
            }
            logical = optimizer::share(logical, &state)?;
        }
        Ok(Plan { logical: state.optimize(&logical)?, ..*plan })
    }

    /// Starts an optimized plan. Dropping the stream stops it.
    pub async fn run(
        &self,
        plan: &Plan,
        snapshot: Arc<Snapshot>,
    ) -> Result<SendableRecordBatchStream> {
        let mut state = self.state(plan.is_of_catalog);
        state.config_mut().set_extension(snapshot);
        let steps = state.query_planner().create_physical_plan(&plan.logical, &state).await?;
        // For the books, `optimizer` has seen to it that joins can be stopped, and do not spill.
        if plan.is_of_catalog {
            let context = spill::without_disk(&state.task_ctx())?;
            return execute_stream(interruptible(steps)?, Arc::new(context));
        }
        execute_stream(steps, state.task_ctx())
    }
}

/// DataFusion yields only where it reads, and a join can go on for hours between two reads.
fn interruptible(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let wrapped = plan.transform_up(|step| {
        Ok(match step.children().len() {
            2 => Transformed::yes(Arc::new(CooperativeExec::new(step)) as _),
            _ => Transformed::no(step),
        })
    });
    Ok(wrapped?.data)
}
