//! A prepared statement, and how it is given its parameters.
//!
//! An array is not a value here. A statement with one among its parameters is planned again each
//! time that it is bound, with a new parameter for each element: `id = ANY($1)` becomes
//! `id = ANY(ARRAY[$2, $3])`. So a list of accounts narrows a scan, as a list in `IN` does.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::{Arc, OnceLock},
};

use arrow_pg::datatypes::{df::deserialize_parameters_with_server_types, field_into_pg_type};
use bytes::{Buf, Bytes};
use datafusion::{
    common::ScalarValue,
    sql::sqlparser::{
        ast::{self, Expr, Value, Visit, Visitor},
        dialect::PostgreSqlDialect,
        parser::Parser,
    },
};
use parking_lot::Mutex;
use pgwire::{
    api::{Type, portal, stmt::StoredStatement},
    messages::extendedquery::Bind,
};

use crate::{
    catalog,
    codec::check_text,
    dialect::{self, Zone, array, parameter},
    engine::{Engine, Plan},
    error::{Error, Result},
    portal::Work,
    session::Facts,
    statement::{self, Delivery, Statement},
};

const MAX_PARAMETERS: usize = u16::MAX as usize;

/// The types that can be in an array, each with its array's type.
const ARRAYS: [(Type, Type); 14] = [
    (Type::BOOL, Type::BOOL_ARRAY),
    (Type::INT2, Type::INT2_ARRAY),
    (Type::INT4, Type::INT4_ARRAY),
    (Type::INT8, Type::INT8_ARRAY),
    (Type::OID, Type::OID_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::FLOAT4, Type::FLOAT4_ARRAY),
    (Type::FLOAT8, Type::FLOAT8_ARRAY),
    (Type::TEXT, Type::TEXT_ARRAY),
    (Type::VARCHAR, Type::VARCHAR_ARRAY),
    (Type::DATE, Type::DATE_ARRAY),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
    (Type::INTERVAL, Type::INTERVAL_ARRAY),
];

fn element_type(array: &Type) -> Option<Type> {
    ARRAYS.into_iter().find(|it| it.1 == *array).map(|it| it.0)
}

fn array_type(element: &Type) -> Result<Type> {
    let found = ARRAYS.into_iter().find(|it| it.0 == *element);
    found.map(|it| it.1).ok_or_else(|| Error::Unsupported(format!("an array of {element}")))
}

#[derive(Default)]
pub struct Prepared {
    work: Work,
    pub parameters: Vec<Type>,
    /// The query as it was given, if a parameter is an array.
    unplanned: Option<Box<ast::Statement>>,
    /// The types of the result's columns, once the client has been told them.
    described: OnceLock<Vec<Type>>,
    /// Those of its last portal.
    last_bound: Mutex<Option<Vec<Type>>>,
}

/// `None` unless it is a query whose rows are sent by these types.
fn column_types(work: &Work) -> Option<Vec<Type>> {
    let Work::Query(plan, Delivery::Rows) = work else { return None };
    let fields = dialect::describe(&plan.columns(), &portal::Format::UnifiedText).ok()?;
    Some(fields.iter().map(|it| it.datatype().clone()).collect())
}

/// A client decodes a portal's values by the types that its statement was described with.
fn agree(earlier: Option<&Vec<Type>>, types: &[Type]) -> Result<()> {
    match earlier {
        Some(earlier) if earlier != types => Err(Error::Unsupported(
            "a prepared statement whose result types are known only once it is bound".into(),
        )),
        _ => Ok(()),
    }
}

/// A parameter as the client sent it.
#[derive(Clone)]
struct Parameter {
    kind: Type,
    is_binary: bool,
    bytes: Option<Bytes>,
}

impl Parameter {
    /// Refuses one that is text, in either format, unless it is UTF-8.
    fn check_text(&self) -> Result<()> {
        let texts = [Type::TEXT, Type::VARCHAR, Type::NAME, Type::BPCHAR, Type::JSON, Type::JSONB];
        match &self.bytes {
            Some(bytes) if !self.is_binary || texts.contains(&self.kind) => check_text(bytes),
            _ => Ok(()),
        }
    }
}

impl Prepared {
    /// `declared` has the types of the parameters, with zeros for those that are to be inferred.
    pub async fn new(engine: &Engine, statement: Statement, declared: &[u32]) -> Result<Self> {
        let known = |oid: &u32| Type::from_oid(*oid).filter(|kind| *kind != Type::UNKNOWN);
        let mut types: Vec<_> = declared.iter().map(known).collect();
        let mut unplanned = None;
        let work = match statement {
            Statement::Refused(error) => return Err(error),
            Statement::Command(command) => Work::Command(command),
            Statement::Show(name) => Work::Show(name),
            Statement::Fetch { cursor, count } => Work::Fetch { cursor, count },
            Statement::Query(query, delivery) => {
                let (plan, has_arrays) = plan_and_infer(engine, *query.clone(), &mut types).await?;
                unplanned = has_arrays.then_some(query);
                Work::Query(Box::new(plan), delivery)
            }
        };
        let parameters = types.into_iter().map(|it| it.unwrap_or(Type::TEXT)).collect();
        Ok(Self { work, parameters, unplanned, ..Self::default() })
    }

    /// Its work, with the result's columns as far as they can be known without the parameters.
    pub fn unbound(&self, engine: &Engine) -> Result<Work> {
        let mut work = self.work.clone();
        if let Work::Query(plan, _) = &mut work
            && let Ok(optimized) = engine.optimize(plan, None, &Facts::default())
        {
            **plan = optimized;
        }
        if let Some(types) = column_types(&work) {
            agree(self.last_bound.lock().as_ref(), &types)?;
            self.described.get_or_init(|| types);
        }
        Ok(work)
    }

    pub async fn bind(
        &self,
        engine: &Engine,
        bind: Option<&Bind>,
        zone: Option<&Zone>,
        facts: &Facts,
    ) -> Result<Work> {
        let mut parameters = self.given(bind)?;
        parameters.iter().try_for_each(Parameter::check_text)?;
        let mut work = self.work.clone();
        let Work::Query(plan, _) = &mut work else { return Ok(work) };
        if let Some(mut query) = self.unplanned.clone() {
            spread_arrays(&mut query, &mut parameters)?;
            parameters.iter().try_for_each(Parameter::check_text)?;
            let types: Vec<_> = parameters.iter().map(|it| Some(it.kind.clone())).collect();
            cast_parameters(&mut query, &types);
            **plan = engine.plan(*query).await?;
        }
        if !parameters.is_empty() {
            let values =
                parameters.into_iter().map(|it| decode(it, zone)).collect::<Result<Vec<_>>>()?;
            plan.logical = plan.logical.clone().with_param_values(values)?;
        }
        plan.logical = catalog::tell(plan.logical.clone(), facts)?;
        **plan = engine.optimize(plan, zone, facts)?;
        if let Some(types) = column_types(&work) {
            agree(self.described.get(), &types)?;
            *self.last_bound.lock() = Some(types);
        }
        Ok(work)
    }

    fn given(&self, bind: Option<&Bind>) -> Result<Vec<Parameter>> {
        let (values, codes) =
            bind.map(|it| (&it.parameters[..], &it.parameter_format_codes[..])).unwrap_or_default();
        if values.len() != self.parameters.len() {
            return Err(Error::Protocol("the number of parameters is wrong"));
        }
        if ![0, 1, values.len()].contains(&codes.len()) {
            return Err(Error::Protocol("the number of parameter formats is wrong"));
        }
        let parameter = |(index, bytes): (usize, &Option<Bytes>)| Parameter {
            kind: self.parameters[index].clone(),
            is_binary: codes.get(index).or(codes.first()) == Some(&1),
            bytes: bytes.clone(),
        };
        Ok(values.iter().enumerate().map(parameter).collect())
    }
}

/// Plans a query with one element in each array, and fills in the types that the client left out.
/// Also returns whether there are arrays.
async fn plan_and_infer(
    engine: &Engine,
    mut query: ast::Statement,
    types: &mut Vec<Option<Type>>,
) -> Result<(Plan, bool)> {
    let arrays = survey_parameters(&query, types);
    for &index in &arrays {
        if let Some(declared) = &mut types[index] {
            let refused = || Error::Unsupported(format!("ANY or ALL of the type {declared}"));
            *declared = element_type(declared).ok_or_else(refused)?;
        }
    }
    replace_parameters(&mut query, |index| {
        arrays.contains(&index).then(|| array::of([placeholder(index)]))
    });
    let is_of_catalog = statement::is_of_catalog(&query);
    let plan_with_types = |types: &[Option<Type>]| {
        let mut query = query.clone();
        cast_parameters(&mut query, types);
        engine.plan(query)
    };
    let mut plan = plan_with_types(types).await?;
    let undeclared: Vec<_> = (0..types.len()).filter(|it| types[*it].is_none()).collect();
    let mut doubtful = BTreeSet::new();
    if !is_of_catalog && !undeclared.is_empty() {
        parameter::check_lists(&plan.logical)?;
        doubtful = parameter::doubtful_types(&plan.logical)?;
    }
    let repeated = repeated_parameters(&query, types);
    if !is_of_catalog && !repeated.is_empty() {
        let settled = parameter::settle_types(&plan.logical, &repeated)?;
        for (name, kind) in settled {
            types[index_of(&name).expect("it was found by its index")] = Some(kind);
        }
        plan = plan_with_types(types).await?;
    }
    let row_counts = parameter::row_counts(&plan.logical)?;
    for (name, field) in plan.logical.get_parameter_fields()? {
        let kind = index_of(&name).and_then(|index| types.get_mut(index));
        let kind = kind.ok_or(Error::Protocol("parameters are $1, $2..."))?;
        if row_counts.contains(&name) && !repeated.contains(&name) {
            kind.get_or_insert(Type::INT8);
        }
        *kind = kind.take().or_else(|| field_into_pg_type(&field?).ok());
    }
    if !is_of_catalog {
        types.iter().flatten().try_for_each(parameter::check_type)?;
    }
    for index in undeclared {
        let Some(kind) = &types[index] else { continue };
        let is_repeated = repeated.contains(&placeholder(index).to_string());
        parameter::check_inferred(kind, is_repeated, &doubtful)?;
    }
    for &index in &arrays {
        types[index] = Some(array_type(types[index].as_ref().unwrap_or(&Type::TEXT))?);
    }
    Ok((plan, !arrays.is_empty()))
}

fn index_of(placeholder: &str) -> Option<usize> {
    usize::from(placeholder.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

fn placeholder(index: usize) -> Expr {
    Expr::value(Value::Placeholder(format!("${}", index + 1)))
}

/// The index of the parameter that this is.
fn as_parameter(expression: &Expr) -> Option<usize> {
    match expression {
        Expr::Value(literal) if let Value::Placeholder(name) = &literal.value => index_of(name),
        Expr::Nested(inner) => as_parameter(inner),
        _ => None,
    }
}

/// Gives each parameter a place in `types`, and an undeclared one the type to which the query casts
/// it first. Returns those that are arrays.
fn survey_parameters(query: &ast::Statement, types: &mut Vec<Option<Type>>) -> BTreeSet<usize> {
    let mut survey = Survey::default();
    let _ = query.visit(&mut survey);
    for (index, casts) in survey.first_casts {
        types.resize(types.len().max(index + 1), None);
        if types[index].is_none() && casts.iter().all(|it| *it == casts[0]) {
            types[index] = casts[0].clone();
        }
        survey.arrays.extend(types[index].as_ref().and_then(element_type).map(|_| index));
    }
    survey.arrays
}

/// PostgreSQL takes a parameter's type from its first use, but does not read clauses in the order
/// in which they are written. So the first use in each outermost expression counts.
#[derive(Default)]
struct Survey {
    /// For each parameter, the type to which each of those uses casts it, if any.
    first_casts: BTreeMap<usize, Vec<Option<Type>>>,
    arrays: BTreeSet<usize>,
    /// The parameters that the present outermost expression has used.
    used: BTreeSet<usize>,
    depth: usize,
}

impl Visitor for Survey {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.depth += 1;
        let (operand, cast) = match expression {
            Expr::Cast { expr, data_type, .. } => (&**expr, Some(data_type)),
            other => (other, None),
        };
        if let Some(index) = as_parameter(operand)
            && self.used.insert(index)
        {
            let kind = match cast.and_then(array::element_type) {
                Some(element) => dialect::wire_type(element).and_then(|it| array_type(&it).ok()),
                None => cast.and_then(dialect::wire_type),
            };
            self.first_casts.entry(index).or_default().push(kind);
        }
        self.arrays.extend(array::membership(expression).and_then(|it| as_parameter(it.array)));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        if self.depth == 0 {
            self.used.clear();
        }
        ControlFlow::Continue(())
    }
}

/// The names of the parameters that have no type yet, and are used more than once.
fn repeated_parameters(query: &ast::Statement, types: &[Option<Type>]) -> BTreeSet<String> {
    let (mut used, mut repeated) = (BTreeSet::new(), BTreeSet::new());
    let _ = ast::visit_expressions(query, |expression| {
        let index = match expression {
            Expr::Value(_) => as_parameter(expression),
            // This is two comparisons.
            Expr::Between { expr, .. } => as_parameter(expr),
            _ => None,
        };
        if let Some(index) = index
            && types[index].is_none()
            && !used.insert(index)
        {
            repeated.insert(placeholder(index).to_string());
        }
        ControlFlow::<()>::Continue(())
    });
    repeated
}

fn replace_parameters(query: &mut ast::Statement, with: impl Fn(usize) -> Option<Expr>) {
    let _ = ast::visit_expressions_mut(query, |expression| {
        if let Expr::Value(_) = expression
            && let Some(replacement) = as_parameter(expression).and_then(&with)
        {
            *expression = replacement;
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Tells the planner the types that the client declared, which it takes in no other way.
fn cast_parameters(query: &mut ast::Statement, types: &[Option<Type>]) {
    let is_of_catalog = statement::is_of_catalog(query);
    replace_parameters(query, |index| {
        let kind = match *types.get(index)?.as_ref()? {
            Type::BOOL => "boolean",
            Type::INT2 | Type::INT4 => "integer",
            Type::INT8 => "bigint",
            Type::FLOAT4 | Type::FLOAT8 => "double precision",
            Type::TEXT | Type::VARCHAR => "text",
            _ if is_of_catalog => return None,
            Type::NUMERIC => "numeric",
            Type::DATE => "date",
            Type::TIMESTAMP => "timestamp",
            Type::TIMESTAMPTZ => "timestamptz",
            Type::INTERVAL => "interval",
            Type::JSON => "json",
            Type::JSONB => "jsonb",
            _ => return None,
        };
        let text = format!("{}::{kind}", placeholder(index));
        Parser::new(&PostgreSqlDialect {}).try_with_sql(&text).ok()?.parse_expr().ok()
    });
}

/// Makes each element of each array a parameter of its own.
fn spread_arrays(query: &mut ast::Statement, parameters: &mut Vec<Parameter>) -> Result<()> {
    let mut spread = vec![None; parameters.len()];
    for (index, places) in spread.iter_mut().enumerate() {
        let Parameter { kind, is_binary, bytes } = parameters[index].clone();
        let Some(kind) = element_type(&kind) else { continue };
        let elements = match bytes {
            // To `ANY` and `ALL`, an unknown array is the same as an array of one unknown.
            None => vec![None],
            Some(bytes) if is_binary => binary_elements(bytes, &kind)
                .ok_or(Error::Protocol("an array must be well formed, and have one dimension"))?,
            Some(bytes) => {
                let text = str::from_utf8(&bytes).expect("it has been checked");
                array::parse(text)?.into_iter().map(|it| it.map(Bytes::from)).collect()
            }
        };
        if parameters.len() + elements.len() > MAX_PARAMETERS {
            return Err(Error::Limit("more than 65,535 parameters and elements of arrays"));
        }
        *places = Some(parameters.len()..parameters.len() + elements.len());
        parameters[index] = Parameter { kind: kind.clone(), is_binary, bytes: None };
        let element = |bytes| Parameter { kind: kind.clone(), is_binary, bytes };
        parameters.extend(elements.into_iter().map(element));
    }
    replace_parameters(query, |index| Some(array::of(spread[index].clone()?.map(placeholder))));
    Ok(())
}

/// Reads what PostgreSQL's `array_send` writes: a header, and each element after its length.
fn binary_elements(mut bytes: Bytes, kind: &Type) -> Option<Vec<Option<Bytes>>> {
    let mut header = || bytes.try_get_u32().ok();
    let (dimensions, _has_nulls, oid) = (header()?, header()?, header()?);
    let (count, _first_subscript) = match dimensions {
        0 => (0, 0),
        1 => (header()?, header()?),
        _ => return None,
    };
    let mut elements = Vec::new();
    for _ in 0..count {
        elements.push(match usize::try_from(bytes.try_get_i32().ok()?) {
            Ok(length) if length > bytes.len() => return None,
            Ok(length) => Some(bytes.split_to(length)),
            Err(_) => None,
        });
    }
    (oid == kind.oid() && bytes.is_empty()).then_some(elements)
}

/// Each value keeps its own type. Fitted to a column's, 0.5 would be rounded.
fn decode(parameter: Parameter, zone: Option<&Zone>) -> Result<ScalarValue> {
    let Parameter { mut kind, is_binary, mut bytes } = parameter;
    if let Some(bytes) = &bytes
        && let Some(value) = parameter::read(&kind, bytes, is_binary, zone)?
    {
        return Ok(value);
    }
    // `arrow-pg` would round the numbers in JSON.
    match (&kind, &mut bytes) {
        (&Type::JSONB, Some(bytes)) if is_binary => {
            if bytes.try_get_u8() != Ok(dialect::JSONB_VERSION) {
                return Err(Error::Protocol("unknown version of jsonb"));
            }
            kind = Type::TEXT;
        }
        (&Type::JSON | &Type::JSONB, _) => kind = Type::TEXT,
        _ => {}
    }
    let statement = Arc::new(StoredStatement::new(String::new(), (), vec![Some(kind.clone())]));
    let bind = Bind::new(None, None, vec![is_binary.into()], vec![bytes], Vec::new());
    let bound = portal::Portal::try_new(&bind, statement)?;
    let decoded = deserialize_parameters_with_server_types(&bound, &[], &[])?;
    Ok(match decoded.get_placeholders_with_values("$1")?.value {
        // `arrow-pg` converts a `timestamptz` to UTC, but then calls it a `timestamp`.
        ScalarValue::TimestampMicrosecond(time, _) if kind == Type::TIMESTAMPTZ => {
            ScalarValue::TimestampMicrosecond(time, Some("+00:00".into()))
        }
        value => value,
    })
}
