//! PostgreSQL's meaning for every expression, or an error.
//!
//! DataFusion reads PostgreSQL's syntax, but its functions, casts and arithmetic mean other things.
//! So it only moves rows (filters, joins, groups and sorts), and values are computed here:
//!
//! 1. [`rewrite()`] turns each operator, cast and function in the syntax tree into a call by name.
//! 2. DataFusion plans the query.
//! 3. [`bind()`] resolves each call to an overload, as in "Type Conversion" in PostgreSQL's manual,
//!    and refuses whatever else in the plan is not on its allow-list.
//!
//! `tests/corpus.sql` is a differential test against a real PostgreSQL (McKeeman, "Differential
//! Testing for Software", 1998). A test here fails if something is allowed that it does not
//! compare.

pub mod array;
mod bind;
mod cast;
pub mod catalog;
mod clauses;
mod foreign;
mod function;
mod interval;
mod json;
mod misread;
mod names;
mod number;
mod output;
pub mod parameter;
mod per_row;
mod rewrite;
mod spelling;
mod sum;
mod template;
mod text;
mod time;
mod value;
mod zone;

use datafusion::common::DataFusionError;

pub use self::{
    bind::bind,
    foreign::as_foreign,
    function::{localize, register, unwrapped},
    json::JSONB_VERSION,
    misread::check_tokens,
    names::restore_names,
    output::{describe, encode_columns, numeric_modifier},
    rewrite::{folded, rewrite, wire_type},
    zone::Zone,
};

pub fn unsupported(what: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::NotImplemented(format!("{what} is not supported"))
}

fn invalid(message: String) -> DataFusionError {
    DataFusionError::Execution(message)
}

fn out_of_range(what: &str) -> DataFusionError {
    invalid(format!("{what} out of range"))
}
