//! Text, as `postgres_fdw` takes it to be.
//!
//! PostgreSQL sends a part of a query here, computes the rest itself, and merges the two by their
//! order. The catalog tells it that text has the collation `"C"`, the only one that sorts by code
//! point and that every PostgreSQL has. So for it, two more things must be as in such a column:
//!
//! - Only ASCII letters have a case.
//! - Rows are in the order of the text that is sent, which has no NUL.

use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan},
};

use super::{
    function::{self, PREFIX},
    output,
};

/// A function from text to text that no query can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Edit {
    AsciiLower,
    AsciiUpper,
    AsSent,
}

impl Edit {
    pub fn apply(self, text: &str) -> String {
        match self {
            Self::AsciiLower => text.to_ascii_lowercase(),
            Self::AsciiUpper => text.to_ascii_uppercase(),
            Self::AsSent => output::as_sent(text),
        }
    }
}

/// Changes a bound plan to give what PostgreSQL would compute from its foreign tables' rows.
pub fn as_foreign(plan: LogicalPlan) -> Result<LogicalPlan> {
    let changed = plan.transform_up_with_subqueries(|step| {
        let mut step = step.map_expressions(|it| it.transform_up(with_ascii_case))?.data;
        if let LogicalPlan::Sort(sort) = &mut step {
            for key in &mut sort.expr {
                if key.expr.get_type(sort.input.schema())?.is_string() {
                    key.expr = function::edit("as sent", Edit::AsSent).call(vec![key.expr.clone()]);
                }
            }
        }
        Ok(Transformed::yes(step))
    });
    Ok(changed?.data)
}

fn with_ascii_case(mut expression: Expr) -> Result<Transformed<Expr>> {
    if let Expr::ScalarFunction(call) = &mut expression {
        let edit = match call.name().strip_prefix(PREFIX) {
            Some(name @ ("lower" | "fold case")) => function::edit(name, Edit::AsciiLower),
            Some(name @ "upper") => function::edit(name, Edit::AsciiUpper),
            _ => return Ok(Transformed::no(expression)),
        };
        call.func = edit.into();
    }
    Ok(Transformed::yes(expression))
}
