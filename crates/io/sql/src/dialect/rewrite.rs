//! Turns operators, casts and functions into calls of this module's functions, and refuses the
//! syntax that DataFusion would give another meaning.

use std::{mem, ops::ControlFlow};

use datafusion::{
    common::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, CaseWhen, CastKind, CeilFloorKind, DataType, DateTimeField, Distinct,
        ExactNumberInfo, Expr, FunctionArg, FunctionArgExpr, FunctionArgumentList,
        FunctionArguments, GroupByExpr, Ident, OrderByExpr, OrderByKind, Query, Select, SelectItem,
        SetExpr, SetOperator, SetQuantifier, TableFactor, TimezoneInfo, TrimWhereField,
        UnaryOperator, Value, VisitMut, VisitorMut, WindowFrameBound, WindowSpec, WindowType,
        helpers::attached_token::AttachedToken,
    },
    sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser},
};

use super::{
    array, bind, cast,
    clauses::{self, Windows},
    function::{self, PREFIX},
    misread,
    names::{column_name, hide_shadowing_aliases, name_columns},
    spelling, unsupported,
    value::Type,
};

/// The time to plan an expression grows with the cube of its depth, apart from `AND` and `OR`.
const MAX_DEPTH: usize = 150;

pub fn rewrite(statement: &mut ast::Statement) -> Result<()> {
    misread::check_schemas(statement)?;
    statement.visit(&mut Rewriter::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Rewriter {
    /// The named windows of each query and `SELECT` that is being visited, the innermost last.
    windows: Vec<Windows>,
    /// The depth of each expression that is being visited.
    depths: Vec<usize>,
}

pub fn flow(result: Result<()>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Rewriter {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(clauses::join_parenthesized(query))?;
        self.windows.push(match &*query.body {
            SetExpr::Select(select) => Windows(select.named_window.clone()),
            _ => Windows(Vec::new()),
        });
        sort_keys(&mut query.order_by).iter_mut().for_each(|key| unwrap(&mut key.expr));
        flow(clauses::check_query(query))?;
        flow(check_set_operations(&query.body).and_then(|()| order_by_alias(query)))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.windows.pop();
        sort_keys(&mut query.order_by).iter_mut().for_each(|key| uncast(&mut key.expr));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(unwrap);
        }
        flow(clauses::check_select(select))?;
        self.windows.push(Windows(mem::take(&mut select.named_window)));
        flow(name_columns(select, &mut []))?;
        flow(misread::check_names(select, !self.depths.is_empty()))?;
        let has_star = select
            .projection
            .iter()
            .any(|it| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)));
        flow(select.from.iter().try_for_each(|it| clauses::check_joins(it, has_star)))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(uncast);
        }
        self.windows.pop();
        if let Some(Distinct::On(keys)) = &select.distinct
            && keys.iter().any(|key| matches!(key, Expr::Cast { .. }))
        {
            return ControlFlow::Break(unsupported("DISTINCT ON a position"));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
        flow(translate_table(table))
    }

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Self::Break> {
        // The sign is part of a literal, and counts when its type is chosen.
        if let Expr::UnaryOp { .. } = expression
            && let Some(digits) = signed_digits(expression)
        {
            *expression = number(digits);
        }
        flow(misread::check_operands(expression))?;
        flow(misread::check_collation(expression))?;
        flow(spelling::respell(expression))?;
        if let Expr::Function(ast::Function { over: Some(window), .. }) = expression
            && let Some(windows) = self.windows.last()
        {
            flow(windows.expand(window))?;
        }
        flow(array::check_elements(expression))?;
        flow(array::expand(expression).and_then(|()| split_path(expression)))?;
        let depth = self.depths.last().unwrap_or(&0) + levels(expression);
        if depth > MAX_DEPTH {
            return ControlFlow::Break(unsupported("an expression that is more than 150 deep"));
        }
        self.depths.push(depth);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Self::Break> {
        self.depths.pop();
        let original = mem::replace(expression, Expr::value(Value::Null));
        flow(translate(original).map(|translated| *expression = translated))
    }
}

/// What an expression adds to the depth of its parts. Each step of a JSON path becomes a call.
fn levels(expression: &Expr) -> usize {
    match expression {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => 0,
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().to_lowercase().contains("_extract_path") =>
        {
            list.args.len()
        }
        _ => 1,
    }
}

/// Makes `json #>> '{a,b}'` into `json_extract_path_text(json, 'a', 'b')`.
fn split_path(expression: &mut Expr) -> Result<()> {
    let Expr::BinaryOp { left, op, right } = expression else { return Ok(()) };
    let name = match op {
        BinaryOperator::HashArrow => "json_extract_path",
        BinaryOperator::HashLongArrow => "json_extract_path_text",
        _ => return Ok(()),
    };
    let steps = array::elements(right)?.filter(|it| !it.is_empty());
    let steps = steps.ok_or_else(|| unsupported("a path that is empty, or not spelt out,"))?;
    *expression = datafusion_call(name, [(**left).clone()].into_iter().chain(steps));
    Ok(())
}

fn check_set_operations(body: &SetExpr) -> Result<()> {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return Ok(()) };
    match (op, set_quantifier) {
        (SetOperator::Union, SetQuantifier::All)
        | (_, SetQuantifier::None | SetQuantifier::Distinct) => {
            check_set_operations(left).and_then(|()| check_set_operations(right))
        }
        _ => Err(unsupported(format!("{op} {set_quantifier}"))),
    }
}

fn translate_table(table: &mut TableFactor) -> Result<()> {
    match table {
        TableFactor::Table {
            name, alias, args: Some(arguments), with_ordinality: false, ..
        } => {
            let name = name.to_string().to_lowercase();
            let mut arguments = expressions(&mut arguments.args)?;
            let is_integer = arguments.iter().all(|it| matches!(it, Expr::Cast { .. }));
            arguments.iter_mut().for_each(|it| uncast(it));
            let bounds: Option<Vec<_>> = arguments.iter().map(|it| digits(it)).collect();
            let column = alias.as_ref().map_or(Ident::new(&name), |it| it.name.clone());
            let value = Expr::Identifier("value".into());
            let (item, bounds) = match (name.as_str(), bounds) {
                // PostgreSQL has no table function of this name.
                ("range", Some(bounds)) => (value.to_string(), bounds),
                // DataFusion's series is always of `bigint`, in a column called `value`.
                ("generate_series", Some(bounds)) => {
                    let value =
                        cast_to(if is_integer { Type::Integer } else { Type::Bigint }, value);
                    (format!("{value} AS {column}"), bounds)
                }
                _ => {
                    return Err(unsupported(format!(
                        "{name} in FROM, except generate_series of integer constants,"
                    )));
                }
            };
            // DataFusion compares scans by name, so only the alias tells two series apart.
            let call = format!("{name}({})", bounds.join(", "));
            let subquery = Parser::new(&PostgreSqlDialect {})
                .try_with_sql(&format!("SELECT {item} FROM {call} AS \"{call}\""))
                .and_then(|mut it| it.parse_query());
            let subquery = subquery.map_err(|_| unsupported(format!("the alias {column}")))?;
            *table = TableFactor::Derived {
                lateral: false,
                subquery,
                alias: alias.take(),
                sample: None,
            };
            Ok(())
        }
        TableFactor::Table {
            args: None, sample: None, with_hints, with_ordinality: false, ..
        } if with_hints.is_empty() => Ok(()),
        TableFactor::Derived { lateral: false, sample: None, .. }
        | TableFactor::NestedJoin { .. } => Ok(()),
        _ => Err(unsupported("LATERAL, UNNEST or TABLESAMPLE in FROM")),
    }
}

fn sort_keys(order: &mut Option<ast::OrderBy>) -> &mut [OrderByExpr] {
    match order.as_mut().map(|it| &mut it.kind) {
        Some(OrderByKind::Expressions(keys)) => keys,
        _ => &mut [],
    }
}

/// Inside an expression in `ORDER BY`, PostgreSQL takes a name for an input column, and DataFusion
/// takes it for an output column.
fn order_by_alias(query: &mut Query) -> Result<()> {
    let SetExpr::Select(select) = &mut *query.body else { return Ok(()) };
    name_columns(select, sort_keys(&mut query.order_by))?;
    hide_shadowing_aliases(&mut select.projection, sort_keys(&mut query.order_by));
    let mut computed = Vec::new();
    for item in &select.projection {
        if let SelectItem::ExprWithAlias { expr, alias } = item
            && column_name(expr) != Some(folded(alias))
        {
            computed.push((expr, alias));
        }
    }
    for key in sort_keys(&mut query.order_by) {
        if matches!(key.expr, Expr::Identifier(_) | Expr::Value(_)) {
            continue;
        }
        if let Some((_, alias)) = computed.iter().find(|(expr, _)| **expr == key.expr) {
            key.expr = Expr::Identifier((*alias).clone());
            continue;
        }
        let shadowed = ast::visit_expressions(&key.expr, |part| match part {
            Expr::Identifier(name) if computed.iter().any(|it| folded(it.1) == folded(name)) => {
                ControlFlow::Break(name.clone())
            }
            _ => ControlFlow::Continue(()),
        });
        if let ControlFlow::Break(name) = shadowed {
            return Err(unsupported(format!(
                "the output column {name} in an expression in ORDER BY"
            )));
        }
    }
    Ok(())
}

/// A name as PostgreSQL keeps it: in lower case, unless it was quoted.
pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

fn number(digits: impl ToString) -> Expr {
    Expr::value(Value::Number(digits.to_string(), false))
}

fn quoted(text: impl ToString) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_string()))
}

fn digits(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. }) => Some(digits),
        _ => None,
    }
}

/// A number under any signs and parentheses, such as `-(-2)`, which is one literal in PostgreSQL.
fn signed_digits(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Nested(inner) => signed_digits(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let digits = signed_digits(expr)?;
            Some(digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), String::from))
        }
        _ => digits(expression).map(String::from),
    }
}

/// Makes an integer a bare literal again, where it is a position or a count. No other cast is left
/// in a rewritten expression.
fn uncast(expression: &mut Expr) {
    if let Expr::Cast { expr, .. } = expression {
        *expression = (**expr).clone();
    }
}

/// Takes off parentheses, which do not keep a key from being a position or an output column.
pub fn unwrap(key: &mut Expr) {
    while let Expr::Nested(inner) = key {
        *key = (**inner).clone();
    }
}

fn uncast_frame(window: &mut WindowSpec) {
    let Some(frame) = &mut window.window_frame else { return };
    for bound in [Some(&mut frame.start_bound), frame.end_bound.as_mut()].into_iter().flatten() {
        if let WindowFrameBound::Preceding(Some(rows)) | WindowFrameBound::Following(Some(rows)) =
            bound
        {
            uncast(rows);
        }
    }
}

fn datafusion_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|it| FunctionArg::Unnamed(it.into())).collect();
    let list = FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    Expr::Function(ast::Function {
        name: vec![Ident::with_quote('"', name)].into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    datafusion_call(&format!("{PREFIX}{name}"), arguments)
}

fn cast_to(target: Type, expression: Expr) -> Expr {
    call(&cast::name(target), [expression])
}

fn named_type(name: &DataType) -> Option<Type> {
    Some(match name {
        DataType::Int(None) | DataType::Integer(None) | DataType::Int4(None) => Type::Integer,
        DataType::BigInt(None) | DataType::Int8(None) => Type::Bigint,
        DataType::Numeric(ExactNumberInfo::PrecisionAndScale(_, ..0)) => return None,
        DataType::Decimal(ExactNumberInfo::PrecisionAndScale(_, ..0)) => return None,
        DataType::Numeric(_) | DataType::Decimal(_) => Type::Numeric,
        DataType::DoublePrecision | DataType::Float8 | DataType::Float(ExactNumberInfo::None) => {
            Type::Double
        }
        DataType::Date => Type::Date,
        DataType::Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            Type::Timestamp
        }
        DataType::Timestamp(None, _) => Type::Timestamptz,
        DataType::Interval { fields: None, precision: None } => Type::Interval,
        DataType::Bool | DataType::Boolean => Type::Boolean,
        DataType::Text | DataType::Varchar(None) | DataType::CharacterVarying(None) => Type::Text,
        DataType::JSON => Type::Json,
        DataType::JSONB => Type::Jsonb,
        _ => return None,
    })
}

/// The protocol's name for a type.
pub fn wire_type(name: &DataType) -> Option<pgwire::api::Type> {
    match name {
        DataType::Custom(name, _) if name.to_string() == "oid" => Some(pgwire::api::Type::OID),
        _ => named_type(name).map(Type::on_the_wire),
    }
}

fn translate_cast(expression: Expr, name: &DataType) -> Result<Expr> {
    let target = named_type(name).ok_or_else(|| unsupported(format!("the type {name}")))?;
    let cast = cast_to(target, expression);
    let (DataType::Numeric(size) | DataType::Decimal(size)) = name else { return Ok(cast) };
    let (precision, scale) = match *size {
        ExactNumberInfo::None => return Ok(cast),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    Ok(call("::numeric(p,s)", [cast, number(precision), number(scale)]))
}

fn translate_literal(value: Value) -> Result<Expr> {
    Ok(match value {
        Value::Number(digits, _) if digits.parse::<i32>().is_ok() => Expr::Cast {
            kind: CastKind::Cast,
            expr: number(digits).into(),
            data_type: DataType::Int(None),
            array: false,
            format: None,
        },
        Value::Number(digits, _) if digits.parse::<i64>().is_ok() => number(digits),
        Value::Number(digits, _) => cast_to(Type::Numeric, quoted(digits)),
        Value::SingleQuotedString(_)
        | Value::EscapedStringLiteral(_)
        | Value::DollarQuotedString(_)
        | Value::Boolean(_)
        | Value::Null
        | Value::Placeholder(_) => Expr::value(value),
        _ => return Err(unsupported(format!("the literal {value}"))),
    })
}

/// Its parts have been translated already.
fn translate(expression: Expr) -> Result<Expr> {
    use BinaryOperator as Op;
    const PLAIN: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    Ok(match expression {
        Expr::Value(literal) => translate_literal(literal.value)?,
        Expr::Function(function) => translate_call(function)?,
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type,
            array: false,
            format: None,
        } => translate_cast(*expr, &data_type)?,
        Expr::TypedString(literal) => {
            translate_cast(Expr::Value(literal.value), &literal.data_type)?
        }
        Expr::Interval(ast::Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => {
            use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
            // The parser takes `interval - x`, where that is a column, for the interval `-x`.
            if !matches!(&*value, Expr::Value(it) if it.value.clone().into_string().is_some()) {
                return Err(unsupported(
                    "interval before anything but a string (quote a column called interval)",
                ));
            }
            let text = match leading_field {
                Some(unit @ (Year | Month | Day | Hour | Minute | Second)) => {
                    let count = cast_to(Type::Integer, *value);
                    call("||", [count, quoted(format!(" {unit}"))])
                }
                // In PostgreSQL, any other word is the column's name.
                Some(word) => return Err(unsupported(format!("{word} after an interval"))),
                None => *value,
            };
            cast_to(Type::Interval, text)
        }
        Expr::BinaryOp { left, op, right } => match op {
            Op::Plus
            | Op::Minus
            | Op::Multiply
            | Op::Divide
            | Op::Modulo
            | Op::StringConcat
            | Op::Arrow
            | Op::LongArrow
            | Op::Question
            | Op::AtArrow
            | Op::ArrowAt => call(&op.to_string(), [*left, *right]),
            Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq | Op::And | Op::Or => {
                Expr::BinaryOp { left, op, right }
            }
            _ => return Err(unsupported(format!("the operator {op}"))),
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => call("-", [*expr]),
        // All text sorts like that.
        Expr::Collate { expr, collation } if collation.to_string() == r#""C""# => *expr,
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => {
            call("extract", [quoted(field.to_string().trim_matches('\'')), *expr])
        }
        Expr::Ceil { expr, field: PLAIN } => call("ceil", [*expr]),
        Expr::Floor { expr, field: PLAIN } => call("floor", [*expr]),
        Expr::Position { expr, r#in } => call("strpos", [*r#in, *expr]),
        Expr::Substring { expr, substring_from, substring_for, .. } => {
            let mut start = substring_from.map_or(number(1), |it| *it);
            unwrap(&mut start);
            if digits(&start).is_none() && matches!(start, Expr::Value(_)) {
                return Err(unsupported("substring with a pattern, or an untyped position,"));
            }
            call("substr", [*expr, start].into_iter().chain(substring_for.map(|it| *it)))
        }
        Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                _ => "btrim",
            };
            let letters =
                trim_what.map(|it| *it).into_iter().chain(trim_characters.into_iter().flatten());
            call(name, [*expr].into_iter().chain(letters))
        }
        // DataFusion folds case by other rules, under which `ſ` is an `s`.
        Expr::ILike { negated, any: false, expr, pattern, escape_char: None } => {
            let [expr, pattern] = [expr, pattern].map(|it| call("fold case", [*it]).into());
            Expr::Like { negated, any: false, expr, pattern, escape_char: None }
        }
        // The parser takes `a IS DISTINCT FROM b AND c` for `a IS DISTINCT FROM (b AND c)`.
        Expr::IsDistinctFrom(_, right) | Expr::IsNotDistinctFrom(_, right)
            if matches!(*right, Expr::BinaryOp { op: Op::And | Op::Or, .. }) =>
        {
            return Err(unsupported("IS DISTINCT FROM before AND or OR, without parentheses,"));
        }
        Expr::Identifier(name)
            if name.quote_style.is_none() && folded(&name) == "current_schema" =>
        {
            datafusion_call("current_schema", [])
        }
        Expr::Identifier(name) if name.quote_style.is_none() && folded(&name) == "current_role" => {
            return Err(unsupported("current_role"));
        }
        // These mean the same to DataFusion, given the types that binding insists on.
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::Nested(_)
        | Expr::UnaryOp { op: UnaryOperator::Not, .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsDistinctFrom(..)
        | Expr::IsNotDistinctFrom(..)
        | Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::Like { any: false, escape_char: None, .. }
        | Expr::Case { .. }
        | Expr::Exists { .. }
        | Expr::Subquery(_)
        | Expr::InSubquery { .. }
        | Expr::Rollup(_)
        | Expr::Cube(_)
        | Expr::GroupingSets(_) => expression,
        Expr::AnyOp { .. } | Expr::AllOp { .. } => {
            return Err(unsupported("ANY or ALL, other than = ANY and <> ALL of an array,"));
        }
        _ => {
            let text = expression.to_string().replace(PREFIX, "");
            return Err(unsupported(format!("the expression {text}")));
        }
    })
}

pub fn expressions(arguments: &mut [FunctionArg]) -> Result<Vec<&mut Expr>> {
    let mut expressions = Vec::new();
    for argument in arguments {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => expressions.push(expression),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => {}
            _ => return Err(unsupported("a named argument")),
        }
    }
    Ok(expressions)
}

/// As a `CASE`, since DataFusion's function would choose a type before binding can.
fn coalesce(values: &[&mut Expr], last: &Expr) -> Expr {
    let when = |value: &Expr| CaseWhen {
        condition: Expr::IsNotNull(value.clone().into()),
        result: value.clone(),
    };
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: values.iter().map(|it| when(it)).collect(),
        else_result: Some(last.clone().into()),
    }
}

fn is_parameter(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(inner) => is_parameter(inner),
        Expr::Value(it) => matches!(it.value, Value::Placeholder(_)),
        _ => false,
    }
}

fn translate_call(mut function: ast::Function) -> Result<Expr> {
    let parts: Vec<_> = function.name.0.iter().filter_map(|it| it.as_ident()).map(folded).collect();
    let name = parts.join(".");
    let name = match name.strip_prefix("pg_catalog.").unwrap_or(&name) {
        "ceiling" => "ceil",
        "char_length" | "character_length" => "length",
        "pow" => "power",
        "log10" => "log",
        "current_user" | "user" => "session_user",
        "current_catalog" => "current_database",
        name => name,
    };
    function.name = vec![Ident::new(name)].into();
    clauses::check_call(name, &function)?;
    if let Some(WindowType::WindowSpec(window)) = &mut function.over {
        uncast_frame(window);
    }
    let mut arguments = match &mut function.args {
        FunctionArguments::List(list) => expressions(&mut list.args)?,
        _ => Vec::new(),
    };
    let now = || cast_to(Type::Timestamptz, datafusion_call("now", []));
    match (name, &mut arguments[..]) {
        ("now" | "current_timestamp", []) => return Ok(now()),
        ("current_date", []) => return Ok(cast_to(Type::Date, now())),
        ("localtimestamp", []) => return Ok(cast_to(Type::Timestamp, now())),
        ("session_user" | "current_database" | "current_schema", []) => {
            return Ok(datafusion_call(name, []));
        }
        ("coalesce", [values @ .., last]) if !values.is_empty() => {
            return Ok(coalesce(values, last));
        }
        (
            "json_extract_path"
            | "json_extract_path_text"
            | "jsonb_extract_path"
            | "jsonb_extract_path_text",
            [json, steps @ .., last],
        ) => {
            // An untyped argument would otherwise be a `json`.
            let json = match name.starts_with("jsonb") {
                true => cast_to(Type::Jsonb, json.clone()),
                false => json.clone(),
            };
            let parent = steps.iter().fold(json, |json, it| call("#>", [json, (*it).clone()]));
            return Ok(call(
                if name.ends_with("text") { "#>>" } else { "#>" },
                [parent, last.clone()],
            ));
        }
        // This is a call, and no cast, so an undeclared parameter keeps its offset.
        ("date", [time]) if is_parameter(time) => {
            return Ok(cast_to(Type::Date, cast_to(Type::Timestamptz, time.clone())));
        }
        ("date", [time]) => return Ok(cast_to(Type::Date, time.clone())),
        ("round" | "trunc", [_, places]) => uncast(places),
        ("lag" | "lead" | "nth_value", [_, rows, ..]) | ("ntile", [rows]) => uncast(rows),
        ("sum" | "avg" | "concat", arguments) => {
            let prepare = if name == "concat" { "concat" } else { "sum" };
            arguments.iter_mut().for_each(|it| **it = call(prepare, [it.clone()]));
        }
        _ => {}
    }
    let named = |name: &str| {
        Expr::Function(ast::Function {
            name: vec![Ident::with_quote('"', name)].into(),
            ..function.clone()
        })
    };
    Ok(match name {
        "avg" => call("avg", [named("sum"), named("count")]),
        "row_number" | "rank" | "dense_rank" => cast_to(Type::Bigint, named(name)),
        "ntile" => cast_to(Type::Integer, named(name)),
        _ if bind::FUNCTIONS.contains(&name) => named(name),
        _ if function::exists(name) => named(&format!("{PREFIX}{name}")),
        _ => return Err(unsupported(format!("the function {name}"))),
    })
}
