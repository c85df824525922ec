//! DataFusion's `string_agg`, made to sort its own values.
//!
//! As it is, it asks for sorted input. If the input, or another aggregate, has the opposite order,
//! it is turned round as it is planned. With `DISTINCT`, it then forgets to turn its result back.

use datafusion::{
    arrow::datatypes::{DataType, FieldRef},
    common::Result,
    functions_aggregate::string_agg::StringAgg,
    logical_expr::{
        Accumulator, AggregateUDFImpl, GroupsAccumulator, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
        utils::AggregateOrderSensitivity,
    },
};

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct SortingStringAgg(StringAgg);

impl AggregateUDFImpl for SortingStringAgg {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    /// It is given its `ORDER BY`, and needs no order of its input.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        self.0.create_groups_accumulator(call)
    }
}
