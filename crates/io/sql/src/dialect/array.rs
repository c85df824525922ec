//! `= ANY (array)` and `<> ALL (array)`, which become `IN` and `NOT IN`. Arrays have no other use.

use std::{collections::BTreeSet, iter::Peekable};

use datafusion::{
    common::Result,
    sql::sqlparser::ast::{
        self, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, FunctionArg,
        FunctionArgExpr, FunctionArguments, Value,
    },
};

use super::{invalid, unsupported};

/// A test of whether a value is in an array.
pub struct Membership<'a> {
    value: &'a Expr,
    pub array: &'a Expr,
    negated: bool,
}

pub fn membership(expression: &Expr) -> Option<Membership<'_>> {
    let (value, array, negated) = match expression {
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            (&**left, &**right, false)
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => (&**left, &**right, true),
        // The catalog's parser has made this of `= ANY`.
        Expr::Function(call) if call.name.to_string() == "array_contains" => {
            use {FunctionArg::Unnamed, FunctionArgExpr::Expr as Plain};
            let FunctionArguments::List(list) = &call.args else { return None };
            let [Unnamed(Plain(array)), Unnamed(Plain(value))] = &list.args[..] else {
                return None;
            };
            (value, array, false)
        }
        _ => return None,
    };
    Some(Membership { value, array, negated })
}

/// In an array, a quoted literal or an undeclared parameter takes the type of the other elements. In
/// the `IN` that the test becomes, it would take the value's, if that is wider, and so keep a time of day.
pub fn check_elements(expression: &Expr) -> Result<()> {
    let Some(Membership { mut array, .. }) = membership(expression) else { return Ok(()) };
    while let Expr::Nested(inner) = array {
        array = inner;
    }
    let Expr::Array(array) = array else { return Ok(()) };
    let typed: BTreeSet<_> = array.elem.iter().filter_map(has_type).collect();
    if typed.len() > 1 {
        return Err(unsupported("an ARRAY of elements with and without a type (use IN)"));
    }
    Ok(())
}

/// `None` for a literal that is no time, and so has the same value in a wider type.
fn has_type(element: &Expr) -> Option<bool> {
    match element {
        Expr::Nested(inner) => has_type(inner),
        Expr::Value(it) => match &it.value {
            Value::Placeholder(_) => Some(false),
            literal => literal.clone().into_string().is_some_and(may_be_time).then_some(false),
        },
        _ => Some(true),
    }
}

fn may_be_time(text: String) -> bool {
    text.trim_start().starts_with(|it: char| it.is_ascii_digit()) && text.contains('-')
}

/// Replaces a test of membership, if the array's elements are spelt out.
pub fn expand(expression: &mut Expr) -> Result<()> {
    let Some(Membership { value, array, negated }) = membership(expression) else { return Ok(()) };
    let Some(list) = elements(array)? else { return Ok(()) };
    let value = Box::new(value.clone());
    *expression = if list.is_empty() {
        // The answer is the same even for NULL. The value stays, since it may be an aggregate.
        Expr::BinaryOp {
            left: Expr::IsNull(value).into(),
            op: if negated { BinaryOperator::Or } else { BinaryOperator::And },
            right: Expr::value(Value::Boolean(negated)).into(),
        }
    } else {
        Expr::InList { expr: value, list, negated }
    };
    Ok(())
}

pub fn of(elements: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Array(ast::Array { elem: elements.into_iter().collect(), named: true })
}

/// The `T` of `T[]`.
pub fn element_type(array: &DataType) -> Option<&DataType> {
    match array {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => Some(element),
        _ => None,
    }
}

/// An array's elements, if they are spelt out.
pub fn elements(array: &Expr) -> Result<Option<Vec<Expr>>> {
    let literal =
        |it: Option<String>| Expr::value(it.map_or(Value::Null, Value::SingleQuotedString));
    Ok(match array {
        Expr::Array(array) => Some(array.elem.clone()),
        Expr::Nested(inner) => elements(inner)?,
        Expr::Value(it) => match &it.value {
            Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => {
                Some(parse(text)?.into_iter().map(literal).collect())
            }
            Value::Null => Some(vec![literal(None)]),
            _ => None,
        },
        Expr::Cast { expr, data_type, .. } if let Some(element) = element_type(data_type) => {
            let cast = |it: Expr| Expr::Cast {
                kind: CastKind::Cast,
                expr: it.into(),
                data_type: element.clone(),
                array: false,
                format: None,
            };
            elements(expr)?.map(|all| all.into_iter().map(cast).collect())
        }
        _ => None,
    })
}

fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t'..='\r')
}

/// Reads an array's text, such as `{1,"two words",NULL}`.
pub fn parse(text: &str) -> Result<Vec<Option<String>>> {
    let malformed = || invalid(format!("malformed array literal: \"{text}\""));
    let trimmed = text.trim_matches(is_space);
    if trimmed.starts_with('[') {
        return Err(unsupported("an array with bounds"));
    }
    let inner = trimmed.strip_prefix('{').and_then(|it| it.strip_suffix('}'));
    let inner = inner.ok_or_else(malformed)?.trim_start_matches(is_space);
    if inner.starts_with('{') {
        return Err(unsupported("an array of arrays"));
    }
    let (mut letters, mut elements) = (inner.chars().peekable(), Vec::new());
    let mut has_more = !inner.is_empty();
    while has_more {
        while letters.next_if(|it| is_space(*it)).is_some() {}
        elements.push(match letters.next_if_eq(&'"') {
            Some(_) => Some(quoted(&mut letters).ok_or_else(malformed)?),
            None => unquoted(&mut letters).ok_or_else(malformed)?,
        });
        has_more = match letters.find(|it| !is_space(*it)) {
            Some(',') => true,
            Some(_) => return Err(malformed()),
            None => false,
        };
    }
    Ok(elements)
}

fn quoted(letters: &mut impl Iterator<Item = char>) -> Option<String> {
    let mut element = String::new();
    loop {
        element.push(match letters.next()? {
            '"' => return Some(element),
            '\\' => letters.next()?,
            letter => letter,
        });
    }
}

/// `None` if it is malformed, and `Some(None)` for NULL.
fn unquoted(letters: &mut Peekable<impl Iterator<Item = char>>) -> Option<Option<String>> {
    // Spaces at the end do not count, unless they are escaped.
    let (mut element, mut length, mut has_escape) = (String::new(), 0, false);
    while let Some(letter) = letters.next_if(|it| !matches!(it, ',' | '"' | '{' | '}')) {
        has_escape |= letter == '\\';
        element.push(if letter == '\\' { letters.next()? } else { letter });
        if !is_space(letter) {
            length = element.len();
        }
    }
    element.truncate(length);
    let is_null = !has_escape && element.eq_ignore_ascii_case("null");
    (length > 0).then(|| (!is_null).then_some(element))
}
