//! Keeps DataFusion from taking an item of an `IN` list for a constant.
//!
//! It decides that by computing the item for no rows. `CASE WHEN amount > 20 THEN 'big' END` then
//! gives the one value `'big'`, since the condition holds in all of no rows.

use std::mem;

use datafusion::{
    arrow::datatypes::{DataType, FieldRef},
    common::{Result, tree_node::TreeNode},
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, Volatility,
    },
};

/// Has the item computed for each row, if it has a `CASE` or a column, which may stand for one.
pub fn protect(item: &mut Expr) -> Result<()> {
    let may_vary = |part: &Expr| {
        Ok(matches!(part, Expr::Case(_) | Expr::Column(_) | Expr::OuterReferenceColumn(..)))
    };
    if item.exists(may_vary)? {
        let function = ScalarUDF::from(PerRow(Signature::any(1, Volatility::Immutable)));
        *item = function.call(vec![mem::take(item)]);
    }
    Ok(())
}

/// Gives its argument, always as an array.
#[derive(Debug, PartialEq, Eq, Hash)]
struct PerRow(Signature);

impl ScalarUDFImpl for PerRow {
    fn name(&self) -> &str {
        "per row"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, given: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(given.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        call.args[0].to_array(call.number_rows).map(ColumnarValue::Array)
    }
}
