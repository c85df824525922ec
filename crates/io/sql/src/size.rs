//! Bounds on a statement, so that nothing that walks it can overflow its stack.
//!
//! The parser limits its own recursion, but it builds `a AND b AND c ...` in a loop, and that tree
//! is as deep as the chain is long. Even dropping it recurses. So [`check_tokens`] bounds the depth
//! from the tokens, before there is a tree. The planner in turn makes a deep plan of flat lists,
//! such as those of `FROM` and `WITH`, which [`check_tree`] bounds well enough for it to be made.
//! [`check_plan`] then measures it.

use std::{mem, ops::ControlFlow};

use datafusion::{
    common::{
        self,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::LogicalPlan,
    sql::sqlparser::{
        ast::{self, Expr, Select, TableFactor, Visit, Visitor},
        dialect::PostgreSqlDialect,
        keywords::Keyword,
        parser::Parser,
        tokenizer::Token,
    },
};

use crate::{
    dialect::unsupported,
    error::{Error, Result},
};

/// Each level of calls doubles the time to parse, and each of `CASE` the time to plan.
const MAX_NESTING: usize = 12;
const MAX_OPERATORS: usize = 5000;
const MAX_PARTS: usize = 1000;
/// Running a plan takes about 20 kB of stack for each step.
const MAX_STEPS: usize = 600;

pub fn check_tokens(tokens: Vec<Token>) -> Result<()> {
    if nesting(&tokens) > MAX_NESTING {
        return Err(Error::Limit("calls and CASE are nested more than 12 deep"));
    }
    if operators(tokens) > MAX_OPERATORS {
        return Err(Error::Limit("the statement has more than 5,000 operators"));
    }
    Ok(())
}

pub fn check_tree(statement: &ast::Statement) -> Result<()> {
    let mut parts = Parts(0);
    let _ = statement.visit(&mut parts);
    if parts.0 > MAX_PARTS {
        return Err(Error::Limit("the statement has more than 1,000 SELECTs, tables and windows"));
    }
    Ok(())
}

pub fn check_plan(plan: &LogicalPlan) -> common::Result<()> {
    fn check(step: &LogicalPlan, depth: usize) -> common::Result<TreeNodeRecursion> {
        if depth > MAX_STEPS {
            return Err(unsupported("a query whose plan is more than 600 steps deep"));
        }
        step.apply_subqueries(|subquery| check(subquery, depth + 1))?;
        step.apply_children(|input| check(input, depth + 1))
    }
    check(plan, 1).map(drop)
}

/// How deep calls and `CASE` lie within each other.
fn nesting(tokens: &[Token]) -> usize {
    use Keyword::{
        ALL, AND, AS, BY, CASE, ELSE, END, EXCEPT, EXISTS, FROM, HAVING, IN, INTERSECT, JOIN, NOT,
        ON, OR, SELECT, THEN, UNION, WHEN, WHERE,
    };
    const NOT_FUNCTIONS: &[Keyword] = &[
        ALL, AND, AS, BY, CASE, ELSE, EXCEPT, EXISTS, FROM, HAVING, IN, INTERSECT, JOIN, NOT, ON,
        OR, SELECT, THEN, UNION, WHEN, WHERE,
    ];
    // The depth outside each open parenthesis.
    let (mut outside, mut depth, mut deepest, mut is_after_name) = (Vec::new(), 0usize, 0, false);
    for token in tokens.iter().filter(|it| !matches!(it, Token::Whitespace(_))) {
        match token {
            Token::LParen => {
                outside.push(depth);
                depth += usize::from(is_after_name);
            }
            Token::RParen => depth = outside.pop().unwrap_or(0),
            Token::Word(word) if word.keyword == CASE => depth += 1,
            Token::Word(word) if word.keyword == END => depth = depth.saturating_sub(1),
            _ => {}
        }
        deepest = deepest.max(depth);
        is_after_name = matches!(token, Token::Word(it) if !NOT_FUNCTIONS.contains(&it.keyword));
    }
    deepest
}

/// The operators of one statement, or of what is in one pair of parentheses.
#[derive(Default)]
struct Group {
    /// Those since the last comma, and whether a query or a join is among them.
    item: usize,
    item_has_query: bool,
    /// A plan puts queries on top of each other, and merges their conditions, so these add up.
    queries: usize,
    has_query: bool,
    /// Other items, such as those of `IN` and `VALUES`, stay side by side.
    largest: usize,
}

impl Group {
    fn end_item(&mut self) {
        let item = mem::take(&mut self.item);
        if mem::take(&mut self.item_has_query) {
            self.queries += item;
            self.has_query = true;
        } else {
            self.largest = self.largest.max(item);
        }
    }

    fn add(&mut self, mut inner: Self) {
        inner.end_item();
        self.item += inner.queries + inner.largest;
        self.item_has_query |= inner.has_query;
    }
}

/// The most operators that could come to lie on top of each other.
fn operators(tokens: Vec<Token>) -> usize {
    use Keyword::{EXCEPT, INTERSECT, JOIN, MINUS, PIVOT, SELECT, UNION, UNPIVOT};
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens(tokens);
    let (mut group, mut outside) = (Group::default(), Vec::new());
    loop {
        let is_operator = parser.get_next_precedence() != Ok(0);
        let token = parser.next_token().token;
        group.item += usize::from(is_operator && token != Token::Period);
        match token {
            Token::LParen | Token::LBracket => outside.push(mem::take(&mut group)),
            Token::RParen | Token::RBracket if let Some(outer) = outside.pop() => {
                let inner = mem::replace(&mut group, outer);
                group.add(inner);
            }
            Token::Comma => group.end_item(),
            Token::SemiColon if outside.is_empty() => {
                group.end_item();
                group = Group { largest: group.queries + group.largest, ..Group::default() };
            }
            Token::Word(word) => match word.keyword {
                SELECT | JOIN => group.item_has_query = true,
                UNION | INTERSECT | EXCEPT | MINUS | PIVOT | UNPIVOT => {
                    group.item += 1;
                    group.item_has_query = true;
                }
                _ => {}
            },
            Token::EOF => break,
            _ => {}
        }
    }
    // The parser builds its tree before it finds that a parenthesis is not closed.
    let mut all = Group::default();
    outside.into_iter().chain([group]).for_each(|it| all.add(it));
    all.item
}

/// Counts what may add steps to a plan.
struct Parts(usize);

impl Visitor for Parts {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.0 += bodies(&query.body);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.0 += select.named_window.len();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
        self.0 += 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.0 += usize::from(matches!(expression, Expr::Function(call) if call.over.is_some()));
        ControlFlow::Continue(())
    }
}

/// How many `SELECT`s and `VALUES` are combined, apart from those in parentheses.
fn bodies(body: &ast::SetExpr) -> usize {
    match body {
        ast::SetExpr::SetOperation { left, right, .. } => bodies(left) + bodies(right),
        ast::SetExpr::Query(_) => 0,
        _ => 1,
    }
}
