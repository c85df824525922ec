//! `sum` of doubles, which adds them one by one, as PostgreSQL does. DataFusion's adds several
//! columns of them side by side, and so makes other rounding errors.

use std::{collections::HashSet, sync::Arc};

use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, Float64Array},
        datatypes::{DataType, Float64Type},
    },
    common::{Result, ScalarValue},
    logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf},
};

use super::out_of_range;

pub fn of_doubles(is_distinct: bool) -> Arc<AggregateUDF> {
    let double = DataType::Float64;
    let state = if is_distinct { DataType::new_list(double.clone(), true) } else { double.clone() };
    let start = move || -> Box<dyn Accumulator> {
        if is_distinct { Box::new(DistinctSum(HashSet::new())) } else { Box::new(Sum(None)) }
    };
    Arc::new(create_udaf(
        "sum",
        vec![double.clone()],
        double.into(),
        Volatility::Immutable,
        Arc::new(move |_| Ok(start())),
        vec![state].into(),
    ))
}

#[derive(Debug)]
struct Sum(Option<f64>);

impl Accumulator for Sum {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for value in arguments[0].as_primitive::<Float64Type>().iter().flatten() {
            self.0 = Some(self.0.unwrap_or(0.0) + value);
        }
        match self.0 {
            Some(sum) if !sum.is_finite() => Err(out_of_range("double")),
            _ => Ok(()),
        }
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.0))
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }
}

/// The bits of each value. PostgreSQL adds distinct values in ascending order.
#[derive(Debug)]
struct DistinctSum(HashSet<u64>);

impl DistinctSum {
    fn sorted(&self) -> Vec<f64> {
        let mut values: Vec<_> = self.0.iter().copied().map(f64::from_bits).collect();
        values.sort_by(f64::total_cmp);
        values
    }
}

impl Accumulator for DistinctSum {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let values = arguments[0].as_primitive::<Float64Type>();
        self.0.extend(values.iter().flatten().map(f64::to_bits));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut sum = Sum(None);
        sum.update_batch(&[Arc::new(Float64Array::from(self.sorted()))])?;
        sum.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.capacity() * size_of::<u64>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values: Vec<_> = self.sorted().into_iter().map(ScalarValue::from).collect();
        Ok(vec![ScalarValue::List(ScalarValue::new_list(&values, &DataType::Float64, true))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|it| self.update_batch(&[it]))
    }
}
