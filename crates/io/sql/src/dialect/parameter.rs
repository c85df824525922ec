//! The types that a parameter may have, and how its value is read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ptr,
};

use bytes::Buf;
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        DFSchema, JoinType, Result, ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan, utils::merge_schema},
};
use pgwire::api::Type as Wire;

use super::{
    bind, cast,
    function::{self, OVERLOADS, PREFIX},
    interval::Interval,
    invalid, number, unsupported,
    value::{self, Type, Value},
    zone::Zone,
};

fn known(kind: &Wire) -> Option<Type> {
    cast::TYPES.into_iter().chain([Type::Json, Type::Jsonb]).find(|it| it.on_the_wire() == *kind)
}

/// Beside our own types, it allows two that drivers choose unasked, and that mean the same.
pub fn check_type(kind: &Wire) -> Result<()> {
    if known(kind).is_none() && ![Wire::INT2, Wire::VARCHAR].contains(kind) {
        return Err(unsupported(format!("a parameter of the type {kind}")));
    }
    Ok(())
}

/// Reads a value as a literal is read: exactly, or not at all. `None` leaves it to `arrow-pg`,
/// which would round a `numeric`, wrap an interval round, and guess at dates and zones.
pub fn read(
    kind: &Wire,
    bytes: &[u8],
    is_binary: bool,
    zone: Option<&Zone>,
) -> Result<Option<ScalarValue>> {
    use Type::{Date, Double, Numeric, Timestamp, Timestamptz};
    let (target, value) = match (known(kind), is_binary) {
        (Some(target @ (Numeric | Double | Type::Interval)), true) => {
            let malformed = || invalid(format!("a parameter is not a finite {}", target.name()));
            (target, from_binary(bytes, target).ok_or_else(malformed)?)
        }
        (
            Some(target @ (Numeric | Double | Type::Interval | Date | Timestamp | Timestamptz)),
            false,
        ) => (target, from_text(&String::from_utf8_lossy(bytes), target, zone)?),
        _ => return Ok(None),
    };
    let stored = match &value {
        Value::Numeric(it) => value::numeric(it.fractional_digit_count()),
        _ => target.stored(),
    };
    ScalarValue::try_from_array(&value::write(&[Some(value)], &stored)?, 0).map(Some)
}

fn from_text(text: &str, target: Type, zone: Option<&Zone>) -> Result<Value> {
    // JDBC sends a date with an offset and no time of day.
    let text = match text.split_once(' ') {
        Some((day, offset)) if target != Type::Interval && offset.starts_with(['+', '-']) => {
            format!("{day} 00:00{offset}")
        }
        _ => text.into(),
    };
    match zone {
        Some(zone) => zone.convert(text.into(), Type::Text, target),
        None => cast::convert(text.into(), Type::Text, target),
    }
}

fn from_binary(mut bytes: &[u8], target: Type) -> Option<Value> {
    let value = match target {
        Type::Numeric => return number::from_binary(bytes).map(Value::from),
        Type::Double => bytes.try_get_f64().ok()?.into(),
        _ => {
            let micros = bytes.try_get_i64().ok()?;
            let (days, months) = (bytes.try_get_i32().ok()?, bytes.try_get_i32().ok()?);
            Interval { months, days, micros }.into()
        }
    };
    bytes.is_empty().then_some(value)
}

/// DataFusion gives an undeclared parameter in an `IN` list the subject's type. PostgreSQL may give
/// it that of a wider item, so that in `day IN ($1, now())` it keeps its time of day.
pub fn check_lists(plan: &LogicalPlan) -> Result<()> {
    let check = |part: &Expr, schema: &DFSchema| {
        let Expr::InList(it) = part else { return Ok(false) };
        if is_parameter(&it.expr) || !it.list.iter().any(is_parameter) {
            return Ok(false);
        }
        let kind = |value: &Expr| bind::argument(value, schema)?.known_type();
        let mut widest = None;
        for item in it.list.iter().filter(|it| !is_parameter(it)) {
            widest = widest.max(kind(item)?);
        }
        Ok(widest.is_some() && widest > kind(&it.expr)?)
    };
    let checked = plan.apply_with_subqueries(|step| {
        let schema = merge_schema(&step.inputs());
        step.apply_expressions(|expression| {
            if expression.exists(|part| check(part, &schema))? {
                return Err(unsupported("a parameter in a list of mixed types (cast it)"));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    });
    checked.map(drop)
}

/// The types that an undeclared parameter may have been given wrongly. Until the plan is bound,
/// DataFusion takes `coalesce(day, time)` or a union for its first branch's type, not the widest.
pub fn doubtful_types(plan: &LogicalPlan) -> Result<BTreeSet<Type>> {
    const TIMES: [Type; 3] = [Type::Date, Type::Timestamp, Type::Timestamptz];
    let mut doubtful = BTreeSet::new();
    let mut compare = |stated: &DataType, branch: &DataType| match Type::of(stated)
        .zip(Type::of(branch))
        .filter(|(own, other)| own < other)
    {
        Some((own, _)) if TIMES.contains(&own) => doubtful.extend(TIMES),
        Some((own, other)) if own.widens_to(other) => {
            doubtful.extend(cast::TYPES.into_iter().filter(|it| (own..other).contains(it)));
        }
        _ => {}
    };
    plan.apply_with_subqueries(|step| {
        let schema = merge_schema(&step.inputs());
        let mut compare_values = |stated: &Expr, branch: &Expr| {
            if let (Ok(stated), Ok(branch)) = (stated.get_type(&schema), branch.get_type(&schema)) {
                compare(&stated, &branch);
            }
        };
        step.apply_expressions(|expression| {
            expression.apply(|part| {
                branches(part).into_iter().for_each(|it| compare_values(part, it));
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        // The inputs of `UNION`, `INTERSECT` and `EXCEPT`, the last two of which are joins.
        let is_set_operation = match step {
            LogicalPlan::Join(it) => {
                matches!(it.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
            }
            other => matches!(other, LogicalPlan::Union(_)),
        };
        if is_set_operation {
            for input in step.inputs() {
                let pairs = step.schema().fields().iter().zip(input.schema().fields());
                pairs.for_each(|(own, other)| compare(own.data_type(), other.data_type()));
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(doubtful)
}

/// The values of which an expression gives one.
fn branches(expression: &Expr) -> Vec<&Expr> {
    match expression {
        Expr::Case(it) => {
            it.when_then_expr.iter().map(|it| &*it.1).chain(it.else_expr.as_deref()).collect()
        }
        Expr::ScalarFunction(it) if matches!(it.name(), "greatest" | "least" | "nullif") => {
            it.args.iter().collect()
        }
        Expr::WindowFunction(it) => it.params.args.iter().skip(2).collect(),
        _ => Vec::new(),
    }
}

/// Refuses a type that was inferred, and is doubtful. A number with one use is safe: if its type is
/// too narrow for its value, that is an error.
pub fn check_inferred(kind: &Wire, is_repeated: bool, doubtful: &BTreeSet<Type>) -> Result<()> {
    if known(kind).is_some_and(|it| doubtful.contains(&it) && (is_repeated || it >= Type::Date)) {
        return Err(unsupported("a parameter beside branches of mixed types (cast it)"));
    }
    Ok(())
}

/// The undeclared parameters that are a `LIMIT` or an `OFFSET`, to which DataFusion gives no type.
pub fn row_counts(plan: &LogicalPlan) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    plan.apply_with_subqueries(|step| {
        if let LogicalPlan::Limit(limit) = step {
            for count in limit.skip.iter().chain(&limit.fetch) {
                if let Expr::Placeholder(it) = &**count {
                    names.insert(it.id.clone());
                }
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(names)
}

/// Finds one type for each of these undeclared parameters, which have several uses.
///
/// Left alone, each use would be read in the type that suits it, as a quoted literal is. PostgreSQL
/// takes the type of the first use for all. That is known here only if the first uses in all the
/// plan's expressions agree.
pub fn settle_types(plan: &LogicalPlan, names: &BTreeSet<String>) -> Result<Vec<(String, Wire)>> {
    let mut first_uses = BTreeMap::<String, BTreeSet<Option<Type>>>::new();
    plan.apply_with_subqueries(|step| {
        let schema = merge_schema(&step.inputs());
        step.apply_expressions(|expression| {
            let mut uses = Vec::new();
            find_uses(expression, None, &schema, &mut uses)?;
            let mut seen = BTreeSet::new();
            for (name, kind) in uses.into_iter().filter(|it| names.contains(&it.0)) {
                // After a use whose type is not known here, any use may be the first.
                if !seen.contains(&name) {
                    seen.extend(kind.map(|_| name.clone()));
                    first_uses.entry(name).or_default().insert(kind);
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    let mut settled = Vec::new();
    for (name, kinds) in first_uses {
        match kinds.into_iter().collect::<Vec<_>>()[..] {
            [None] | [None, Some(Type::Text)] => {}
            [Some(kind)] => settled.push((name, kind.on_the_wire())),
            _ => {
                let what = format!("{name} in places that want different types (cast each use)");
                return Err(unsupported(what));
            }
        }
    }
    Ok(settled)
}

/// Lists the parameters from left to right, each with the type that its place asks for.
fn find_uses(
    expression: &Expr,
    wanted: Option<Type>,
    schema: &DFSchema,
    uses: &mut Vec<(String, Option<Type>)>,
) -> Result<()> {
    if let Expr::Placeholder(it) = expression {
        let inferred = it.field.as_ref().and_then(|it| Type::of(it.data_type()));
        uses.push((it.id.clone(), wanted.or(inferred)));
        return Ok(());
    }
    // This asks for no type.
    if matches!(expression, Expr::IsNull(it) | Expr::IsNotNull(it) if is_parameter(it)) {
        return Ok(());
    }
    let places = typed_places(expression, schema)?;
    let search = |part: &Expr| {
        let place = places.iter().find(|it| ptr::eq(it.0, part));
        find_uses(part, place.and_then(|it| it.1), schema, uses)?;
        Ok(TreeNodeRecursion::Continue)
    };
    expression.apply_children(search).map(drop)
}

fn is_parameter(expression: &Expr) -> bool {
    matches!(expression, Expr::Placeholder(_))
}

type Places<'a> = Vec<(&'a Expr, Option<Type>)>;

/// The operands whose types DataFusion does not infer, each with the type that it is converted to.
fn typed_places<'a>(expression: &'a Expr, schema: &DFSchema) -> Result<Places<'a>> {
    let arguments = |values: &[&Expr]| -> Result<Vec<_>> {
        values.iter().map(|it| bind::argument(it, schema)).collect()
    };
    let mixed = |values: Vec<&'a Expr>| -> Result<Places<'a>> {
        if !values.iter().any(|it| is_parameter(it)) {
            return Ok(Vec::new());
        }
        let others: Vec<_> = values.iter().copied().filter(|it| !is_parameter(it)).collect();
        let common = bind::common_type(&arguments(&others)?)?.as_ref().and_then(Type::of);
        Ok(values.into_iter().map(|it| (it, common)).collect())
    };
    match expression {
        Expr::ScalarFunction(call) if call.args.iter().any(is_parameter) => {
            let values: Vec<_> = call.args.iter().collect();
            let Some(name) = call.name().strip_prefix(PREFIX) else { return mixed(values) };
            let (index, result) = function::resolve(name, &arguments(&values)?)?;
            let cast = Type::of(&result).filter(|it| name == cast::name(*it));
            let types = OVERLOADS[index].parameters.iter().map(|it| cast.or(Some(*it)));
            Ok(values.into_iter().zip(types).collect())
        }
        Expr::InList(it) => mixed(it.list.iter().chain([&*it.expr]).collect()),
        Expr::Between(it) => mixed(vec![&it.expr, &it.low]),
        Expr::WindowFunction(it) if let [value, _, default] = &it.params.args[..] => {
            mixed(vec![value, default])
        }
        Expr::Case(it) => {
            let results = it.when_then_expr.iter().map(|it| &*it.1).chain(it.else_expr.as_deref());
            let mut places = mixed(results.collect())?;
            if let Some(subject) = it.expr.as_deref() {
                for (test, _) in it.when_then_expr.iter().filter(|it| is_parameter(&it.0)) {
                    places.extend(mixed(vec![subject, test])?);
                }
            }
            Ok(places)
        }
        _ => Ok(Vec::new()),
    }
}
