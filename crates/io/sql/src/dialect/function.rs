//! The table of functions, operators and casts, and overload resolution.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use datafusion::{
    arrow::{
        array::ArrayRef,
        datatypes::{DataType, Field, FieldRef},
    },
    common::{
        Result, ScalarValue, internal_err,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
        ScalarUDFImpl, Signature, Volatility,
    },
    prelude::SessionContext,
};

use super::{
    cast,
    foreign::Edit,
    interval, json, number, text, time, unsupported,
    value::{self, ELAPSED, Type, VARIABLE_NUMERIC, Value},
    zone::Zone,
};

/// Keeps these functions apart from DataFusion's of the same names.
pub const PREFIX: &str = "pg:";

pub static OVERLOADS: LazyLock<Vec<Overload>> = LazyLock::new(|| {
    let groups = [
        cast::overloads,
        number::overloads,
        time::overloads,
        interval::overloads,
        text::overloads,
        json::overloads,
    ];
    groups.into_iter().flat_map(|group| group()).collect()
});

static ANY_ARGUMENTS: LazyLock<Signature> =
    LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

type Body = Box<dyn Fn(&[Value]) -> Result<Option<Value>> + Send + Sync>;

/// A function of certain types. Its result is NULL if an argument is.
pub struct Overload {
    pub name: String,
    pub parameters: Vec<Type>,
    returns: Returns,
    body: Body,
}

/// A result's type, and for a numeric how many decimal places it has.
#[derive(Clone, Copy)]
pub enum Returns {
    Plain(Type),
    Elapsed,
    Scale(i64),
    WidestScale,
    SumOfScales,
    /// As many as the last argument says.
    GivenScale,
    /// As many as the field that the first argument names.
    FieldScale,
    /// As many as the argument, with room for a sum.
    Summand,
}

impl From<Type> for Returns {
    fn from(plain: Type) -> Self {
        Self::Plain(plain)
    }
}

pub fn overload<T: Into<Value>>(
    name: &str,
    parameters: impl Into<Vec<Type>>,
    returns: impl Into<Returns>,
    body: impl Fn(&[Value]) -> Result<T> + Send + Sync + 'static,
) -> Overload {
    partial_overload(name, parameters, returns, move |arguments| body(arguments).map(Some))
}

/// An overload whose result may be NULL although no argument is.
pub fn partial_overload<T: Into<Value>>(
    name: &str,
    parameters: impl Into<Vec<Type>>,
    returns: impl Into<Returns>,
    body: impl Fn(&[Value]) -> Result<Option<T>> + Send + Sync + 'static,
) -> Overload {
    let body = Box::new(move |arguments: &[Value]| Ok(body(arguments)?.map(Into::into)));
    Overload { name: name.into(), parameters: parameters.into(), returns: returns.into(), body }
}

pub fn exists(name: &str) -> bool {
    OVERLOADS.iter().any(|it| it.name == name)
}

pub fn register(context: &SessionContext) {
    for name in OVERLOADS.iter().map(|it| &it.name).collect::<BTreeSet<_>>() {
        context.register_udf(Function::new(name, State::Unresolved));
    }
}

/// What is known of an argument when the query is planned.
pub struct Argument {
    pub stored: DataType,
    pub literal: Option<ScalarValue>,
}

impl Argument {
    fn quoted(&self) -> Option<&str> {
        self.literal.as_ref()?.try_as_str()?
    }

    fn integer(&self) -> Option<i32> {
        match self.literal {
            Some(ScalarValue::Int64(Some(it))) => it.try_into().ok(),
            _ => None,
        }
    }

    /// `None` for NULL and for a quoted literal, which take the type that their context asks for.
    pub fn known_type(&self) -> Result<Option<Type>> {
        if self.stored.is_null() || self.quoted().is_some() {
            return Ok(None);
        }
        if self.integer().is_some() {
            return Ok(Some(Type::Integer));
        }
        let refused = || unsupported(format!("an operation on the type {}", self.stored));
        Type::of(&self.stored).map(Some).ok_or_else(refused)
    }

    /// Its decimal places, once it is converted to numeric.
    pub fn scale(&self) -> i64 {
        match (&self.stored, self.quoted().and_then(|it| number::parse(it.trim()).ok())) {
            (_, Some(quoted)) => quoted.fractional_digit_count(),
            (DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale), _) => (*scale).into(),
            (DataType::Int32 | DataType::Int64 | DataType::UInt64, _) => 0,
            (DataType::Null, _) if self.literal.is_some() => 0,
            _ => i8::MAX.into(),
        }
    }
}

fn signature(name: &str, types: impl Iterator<Item = String>) -> String {
    format!("{name}({})", types.collect::<Vec<_>>().join(", "))
}

impl Overload {
    pub fn call(&self, arguments: &[Value]) -> Result<Option<Value>> {
        (self.body)(arguments)
    }

    pub fn signature(&self) -> String {
        signature(&self.name, self.parameters.iter().map(|it| it.name()))
    }

    /// How well the arguments fit, if they do: exact matches, then matches of untyped arguments.
    fn fit(&self, types: &[Option<Type>]) -> Option<(usize, usize, usize)> {
        if types.len() != self.parameters.len() {
            return None;
        }
        // Where PostgreSQL would compute with numerics, a double is no substitute.
        let is_inexact = types.iter().any(|it| matches!(it, Some(Type::Double | Type::Interval)));
        let (mut exact, mut like_another, mut as_text) = (0, 0, 0);
        for (given, &wanted) in types.iter().zip(&self.parameters) {
            match *given {
                Some(given) if given == wanted => exact += 1,
                Some(Type::Numeric) if !is_inexact => return None,
                Some(given) if given.widens_to(wanted) => {}
                Some(_) => return None,
                None if wanted == Type::Text => as_text += 1,
                None => like_another += usize::from(types.contains(&Some(wanted))),
            }
        }
        Some((exact, as_text, like_another))
    }

    fn result(&self, arguments: &[Argument]) -> DataType {
        let scales = arguments.iter().map(Argument::scale);
        let fixed = |scale: Option<i64>| scale.map_or(VARIABLE_NUMERIC, value::numeric);
        match self.returns {
            Returns::Plain(plain) => plain.stored(),
            Returns::Elapsed => ELAPSED,
            Returns::Scale(scale) => value::numeric(scale),
            Returns::WidestScale => fixed(scales.max()),
            Returns::SumOfScales => value::numeric(scales.sum()),
            Returns::GivenScale => {
                fixed(arguments.last().and_then(Argument::integer).map(i64::from))
            }
            Returns::FieldScale => fixed(arguments[0].quoted().map(time::field_scale)),
            Returns::Summand => match arguments[0].stored {
                DataType::Decimal128(21.., scale) => DataType::Decimal256(76, scale),
                DataType::Decimal128(..) | DataType::Decimal256(..) => arguments[0].stored.clone(),
                _ => DataType::Decimal128(20, 0),
            },
        }
    }
}

/// The overload that a call means, as its index, and the call's type.
pub fn resolve(name: &str, arguments: &[Argument]) -> Result<(usize, DataType)> {
    let types = arguments.iter().map(Argument::known_type).collect::<Result<Vec<_>>>()?;
    let named = OVERLOADS.iter().enumerate().filter(|(_, it)| it.name == name);
    let best = named.filter_map(|(index, it)| Some((it.fit(&types)?, Reverse(index)))).max();
    let Some((_, Reverse(index))) = best else {
        let names = types.iter().map(|it| it.map_or("unknown".into(), Type::name));
        return Err(unsupported(signature(name, names)));
    };
    let result = OVERLOADS[index].result(arguments);
    // PostgreSQL's text would have trailing zeros, whose number is not kept here.
    if result == DataType::Utf8 && arguments.iter().any(|it| it.stored == VARIABLE_NUMERIC) {
        return Err(unsupported(format!("{name} of a numeric of varying scale (round it first)")));
    }
    Ok((index, result))
}

pub fn resolved(index: usize, result: DataType) -> Arc<ScalarUDF> {
    Function::new(&OVERLOADS[index].name, State::Resolved(index, result)).into()
}

/// An implicit conversion.
pub fn convert(expression: Expr, target: DataType) -> Expr {
    Function::new("convert", State::Conversion(target)).call(vec![expression])
}

pub fn edit(name: &str, edit: Edit) -> ScalarUDF {
    Function::new(name, State::Edit(edit))
}

/// A condition without the conversion that hides it from DataFusion, if it has one.
pub fn unwrapped(condition: &Expr) -> &Expr {
    if let Expr::ScalarFunction(call) = condition
        && let Some(function) = call.func.inner().downcast_ref::<Function>()
        && function.state == State::Conversion(DataType::Boolean)
    {
        return unwrapped(&call.args[0]);
    }
    condition
}

/// Has every call in a bound plan computed in this zone.
pub fn localize(plan: LogicalPlan, zone: &Zone) -> Result<LogicalPlan> {
    let localize = |mut expression: Expr| {
        if let Expr::ScalarFunction(call) = &mut expression
            && let Some(function) = call.func.inner().downcast_ref::<Function>()
        {
            call.func = Arc::new(Function { zone: Some(zone.clone()), ..function.clone() }.into());
        }
        Ok(Transformed::yes(expression))
    };
    let localized = plan
        .transform_up_with_subqueries(|step| step.map_expressions(|it| it.transform_up(localize)));
    Ok(localized?.data)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum State {
    /// Parameters are still to be given, so the types may change.
    Unresolved,
    Resolved(usize, DataType),
    Conversion(DataType),
    Edit(Edit),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Function {
    name: String,
    state: State,
    zone: Option<Zone>,
}

impl Function {
    #[expect(clippy::new_ret_no_self)]
    fn new(name: &str, state: State) -> ScalarUDF {
        Self { name: format!("{PREFIX}{name}"), state, zone: None }.into()
    }

    fn evaluate(&self, columns: &[ArrayRef], row: usize) -> Result<Option<Value>> {
        let mut arguments = Vec::with_capacity(columns.len());
        for (position, column) in columns.iter().enumerate() {
            let Some(value) = value::read(column, row)? else { return Ok(None) };
            let target = match &self.state {
                State::Resolved(index, _) => Some(OVERLOADS[*index].parameters[position]),
                State::Conversion(target) => Type::of(target),
                State::Edit(_) => Some(Type::Text),
                State::Unresolved => None,
            };
            // A subquery can be planned with another type for an outer column than it comes to
            // have.
            let types = Type::of(column.data_type()).zip(target).filter(|(source, target)| {
                source.widens_to(*target) || matches!(source, Type::Text | Type::Bigint)
            });
            let (source, target) = types.ok_or_else(|| unsupported("this mixture of types"))?;
            arguments.push(match &self.zone {
                Some(zone) => zone.convert(value, source, target)?,
                None => cast::convert(value, source, target)?,
            });
        }
        match (&self.state, &self.zone) {
            (State::Resolved(index, _), None) => OVERLOADS[*index].call(&arguments),
            (State::Resolved(index, result), Some(zone)) => {
                let result = Type::of(result).expect("an overload's result has one of our types");
                zone.call(&OVERLOADS[*index], arguments, result)
            }
            (State::Edit(edit), _) => Ok(Some(edit.apply(arguments[0].text()).into())),
            _ => Ok(arguments.pop()),
        }
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
    }

    /// Plans refer to columns by name, so a conversion must not change one.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let mut names = arguments.iter().map(|it| it.schema_name().to_string());
        Ok(match self.state {
            State::Conversion(_) => names.next().unwrap_or_default(),
            _ => signature(&self.name, names),
        })
    }

    fn signature(&self) -> &Signature {
        &ANY_ARGUMENTS
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its literal arguments", self.name)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let result = match &self.state {
            State::Resolved(_, result) | State::Conversion(result) => result.clone(),
            State::Edit(_) => Type::Text.stored(),
            State::Unresolved => {
                let arguments = call.arg_fields.iter().zip(call.scalar_arguments);
                let arguments = arguments.map(|(field, literal)| Argument {
                    stored: field.data_type().clone(),
                    literal: literal.cloned(),
                });
                resolve(&self.name[PREFIX.len()..], &arguments.collect::<Vec<_>>())?.1
            }
        };
        Ok(Field::new(&self.name, result, true).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = ColumnarValue::values_to_arrays(&call.args)?;
        let values = (0..columns[0].len()).map(|row| self.evaluate(&columns, row));
        let array = value::write(&values.collect::<Result<Vec<_>>>()?, call.return_type())?;
        if call.args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_))) {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&array, 0)?));
        }
        Ok(ColumnarValue::Array(array))
    }
}
