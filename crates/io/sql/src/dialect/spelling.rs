//! PostgreSQL's own spellings of what SQL says with keywords. `postgres_fdw` sends these.

use datafusion::{
    common::Result,
    sql::sqlparser::ast::{BinaryOperator, Expr, FunctionArguments},
};

use super::{names::title, rewrite::expressions, unsupported};

/// Makes `a ~~ b` into `a LIKE b`, `"substring"(a, 2)` into `substring(a FROM 2)`, and so on.
pub fn respell(expression: &mut Expr) -> Result<()> {
    let respelt = match expression {
        Expr::BinaryOp { left, op, right } => as_like(left, op, right)?,
        Expr::Function(_) => as_keywords(expression)?,
        _ => None,
    };
    if let Some(respelt) = respelt {
        *expression = respelt;
    }
    Ok(())
}

fn as_like(left: &Expr, operator: &BinaryOperator, right: &Expr) -> Result<Option<Expr>> {
    let (negated, ignores_case) = match operator {
        BinaryOperator::PGLikeMatch => (false, false),
        BinaryOperator::PGNotLikeMatch => (true, false),
        BinaryOperator::PGILikeMatch => (false, true),
        BinaryOperator::PGNotILikeMatch => (true, true),
        _ => return Ok(None),
    };
    // The parser ranks these operators otherwise than PostgreSQL does.
    if [left, right].iter().any(|it| matches!(it, Expr::BinaryOp { .. })) {
        return Err(unsupported(format!("{operator} beside an operator, without parentheses,")));
    }
    let (expr, pattern) = (left.clone().into(), right.clone().into());
    Ok(Some(match ignores_case {
        true => Expr::ILike { negated, any: false, expr, pattern, escape_char: None },
        false => Expr::Like { negated, any: false, expr, pattern, escape_char: None },
    }))
}

fn as_keywords(expression: &mut Expr) -> Result<Option<Expr>> {
    let name = title(expression)?;
    let Expr::Function(call) = expression else { return Ok(None) };
    let is_plain = call.name.0.len() == 1 && call.over.is_none() && call.filter.is_none();
    let FunctionArguments::List(list) = &mut call.args else { return Ok(None) };
    if !is_plain || !matches!(&*name, "position" | "substring") {
        return Ok(None);
    }
    let boxed = |it: &Expr| Box::new(it.clone());
    Ok(match (&*name, &expressions(&mut list.args)?[..]) {
        ("position", [text, part]) => Some(Expr::Position { expr: boxed(part), r#in: boxed(text) }),
        ("substring", [text, start, length @ ..]) if length.len() <= 1 => Some(Expr::Substring {
            expr: boxed(text),
            substring_from: Some(boxed(start)),
            substring_for: length.first().map(|it| boxed(it)),
            special: false,
            shorthand: false,
        }),
        _ => None,
    })
}
