//! What the parser reads otherwise than PostgreSQL does, and names that the planner would look up in
//! the wrong scope. Each is refused.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
};

use datafusion::{
    common::{DataFusionError, Result},
    sql::sqlparser::{
        ast::{
            self, BinaryOperator, CastKind, Distinct, Expr, GroupByExpr, JoinConstraint,
            JoinOperator, Select, SelectItem, TableFactor, TableWithJoins, Visit, Visitor,
        },
        keywords::Keyword,
        tokenizer::{Span, Token},
    },
};

use super::{
    folded,
    names::{HIDDEN, column_name, title},
    unsupported,
};

const MAX_NAME_BYTES: usize = 63;

/// The parser leaves `LEADING` out of the tree of `trim(LEADING a, b)`, and the precision out of
/// that of `interval (0) '1.5 seconds'`.
pub fn check_tokens(tokens: &[Token]) -> Result<()> {
    check_numbers(tokens)?;
    check_long_names(tokens)?;
    if tokens.iter().any(|it| matches!(it, Token::Word(word) if word.value.contains(HIDDEN))) {
        return Err(unsupported("a name with the character U+001F"));
    }
    let is = |token: &Token, wanted| matches!(token, Token::Word(it) if it.keyword == wanted);
    // For each open bracket, whether it is that of a `trim` of one side.
    let (mut open, mut last) = (Vec::new(), [&Token::EOF; 2]);
    for token in tokens.iter().filter(|it| !matches!(it, Token::Whitespace(_))) {
        match (token, open.last_mut()) {
            (Token::LParen | Token::LBracket, _) => open.push(false),
            (Token::RParen | Token::RBracket, _) => drop(open.pop()),
            (Token::Comma, Some(true)) => {
                return Err(unsupported("trim with LEADING or TRAILING and a comma (use FROM)"));
            }
            (Token::Number(..), _)
                if is(last[0], Keyword::INTERVAL) && *last[1] == Token::LParen =>
            {
                return Err(unsupported("an interval with a precision"));
            }
            (_, Some(is_one_sided)) if is(last[0], Keyword::TRIM) && *last[1] == Token::LParen => {
                *is_one_sided = is(token, Keyword::LEADING) || is(token, Keyword::TRAILING);
            }
            _ => {}
        }
        last = [last[1], token];
    }
    Ok(())
}

/// The parser takes `0b101` for a zero that is called `b101`, and ignores the `L` of `10L`.
fn check_numbers(tokens: &[Token]) -> Result<()> {
    for (index, token) in tokens.iter().enumerate() {
        let has_letters =
            matches!(tokens.get(index + 1), Some(Token::Word(it)) if it.quote_style.is_none());
        if matches!(token, Token::Number(_, is_long) if *is_long || has_letters) {
            return Err(unsupported("a number that runs into a letter"));
        }
    }
    Ok(())
}

/// PostgreSQL cuts a name short at 63 bytes, so two names that differ only later are the same. It
/// is harmless to keep the rest of a name that no other resembles.
fn check_long_names(tokens: &[Token]) -> Result<()> {
    let mut by_start = HashMap::new();
    for token in tokens {
        let Token::Word(word) = token else { continue };
        let name = folded(&word.to_ident(Span::empty()));
        let start = name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
        if *by_start.entry(start).or_insert_with(|| name.clone()) != name {
            return Err(unsupported("a name that differs from another only after 63 bytes"));
        }
    }
    Ok(())
}

/// The parser takes `NOT EXISTS (...) IS NULL` for `(NOT EXISTS (...)) IS NULL`.
pub fn check_operands(expression: &Expr) -> Result<()> {
    let (first, second) = match expression {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => return Ok(()),
        Expr::BinaryOp { left, right, .. }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right)
        | Expr::Between { expr: left, high: right, .. } => (left, Some(right)),
        Expr::IsNull(expr)
        | Expr::IsNotNull(expr)
        | Expr::IsTrue(expr)
        | Expr::IsNotTrue(expr)
        | Expr::IsFalse(expr)
        | Expr::IsNotFalse(expr)
        | Expr::InList { expr, .. }
        | Expr::InSubquery { expr, .. }
        | Expr::AnyOp { left: expr, .. }
        | Expr::AllOp { left: expr, .. }
        | Expr::Cast { kind: CastKind::DoubleColon, expr, .. } => (expr, None),
        _ => return Ok(()),
    };
    let mut operands = [first].into_iter().chain(second);
    if operands.any(|it| matches!(**it, Expr::Exists { negated: true, .. })) {
        return Err(unsupported("NOT EXISTS as an operand, without parentheses,"));
    }
    Ok(())
}

/// `COLLATE "C"` is dropped, but it would leave only ASCII letters with a case.
pub fn check_collation(expression: &Expr) -> Result<()> {
    use BinaryOperator::{PGILikeMatch, PGNotILikeMatch};
    let changes_case = match expression {
        Expr::ILike { .. } | Expr::BinaryOp { op: PGILikeMatch | PGNotILikeMatch, .. } => true,
        Expr::Function(_) => matches!(&*title(expression)?, "lower" | "upper"),
        _ => false,
    };
    let find_collation = |part: &Expr| match part {
        Expr::Collate { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    if changes_case && ast::visit_expressions(expression, find_collation).is_break() {
        return Err(unsupported("COLLATE within lower, upper or ILIKE"));
    }
    Ok(())
}

/// `has_outer` is whether it lies within an expression, and so can name an outer query's columns.
pub fn check_names(select: &Select, has_outer: bool) -> Result<()> {
    let outputs = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if column_name(expr) != Some(folded(alias)) => {
            Some(folded(alias))
        }
        _ => None,
    });
    let outputs: HashSet<_> = outputs.collect();
    // `COLLATE` is dropped, and a bare name would mean the output column.
    if let Some(Distinct::On(keys)) = &select.distinct {
        let collated = keys.iter().filter(|it| matches!(it, Expr::Collate { .. }));
        refuse_names(collated, &outputs, "with COLLATE in DISTINCT ON")?;
    }
    if !has_outer {
        return Ok(());
    }
    // PostgreSQL looks in the outer query here, and DataFusion among the output columns.
    let keys = match &select.group_by {
        GroupByExpr::Expressions(keys, _) => &keys[..],
        GroupByExpr::All(_) => &[],
    };
    let computed = keys.iter().filter(|it| !matches!(it, Expr::Identifier(_)));
    let place = "in a subquery's HAVING or GROUP BY, where it also names an output column,";
    refuse_names(computed.chain(&select.having), &outputs, place)?;

    // DataFusion finds two columns of such a name, and so goes on to the outer query.
    let mut matched = HashSet::new();
    select.from.iter().for_each(|tables| add_using(tables, &mut matched));
    let conditions = select.selection.iter().chain(&select.having);
    refuse_names(conditions, &matched, "in a subquery's condition, where it is also in USING,")
}

fn refuse_names<'a>(
    expressions: impl Iterator<Item = &'a Expr>,
    names: &HashSet<String>,
    place: &str,
) -> Result<()> {
    for expression in expressions.filter(|_| !names.is_empty()) {
        let found = ast::visit_expressions(expression, |part| match part {
            Expr::Identifier(it) if names.contains(&folded(it)) => ControlFlow::Break(folded(it)),
            _ => ControlFlow::Continue(()),
        });
        if let ControlFlow::Break(name) = found {
            return Err(unsupported(format!("{name} without its table's name {place}")));
        }
    }
    Ok(())
}

fn add_using(tables: &TableWithJoins, names: &mut HashSet<String>) {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    for join in &tables.joins {
        if let Join(by) | Inner(by) | Left(by) | LeftOuter(by) = &join.join_operator
            && let JoinConstraint::Using(columns) = by
        {
            names.extend(columns.iter().filter_map(|it| it.0.last()?.as_ident()).map(folded));
        }
    }
    for table in tables.joins.iter().map(|it| &it.relation).chain([&tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            add_using(table_with_joins, names);
        }
    }
}

/// DataFusion takes `public.accounts.id` for a column of whatever else is called `accounts`.
pub fn check_schemas(statement: &ast::Statement) -> Result<()> {
    let mut schemas = Schemas { given: GivenNames::of(statement), listed: Vec::new() };
    statement.visit(&mut schemas).break_value().map_or(Ok(()), Err)
}

struct Schemas {
    given: GivenNames,
    /// For each `SELECT` that is being visited, the tables that its `FROM` names with their schema.
    /// The innermost one's hide everything else of those names.
    listed: Vec<Vec<String>>,
}

impl Schemas {
    fn enter(&mut self, from: &[TableWithJoins]) -> ControlFlow<DataFusionError> {
        let joined = from.iter().flat_map(|it| &it.joins).map(|it| &it.relation);
        let names = from.iter().map(|it| &it.relation).chain(joined).filter_map(|it| match it {
            TableFactor::Table { name, alias: None, args: None, .. } if name.0.len() > 1 => {
                name.0.last()?.as_ident().map(folded)
            }
            _ => None,
        });
        self.listed.push(names.collect());
        ControlFlow::Continue(())
    }

    fn leave(&mut self) -> ControlFlow<DataFusionError> {
        self.listed.pop();
        ControlFlow::Continue(())
    }
}

impl Visitor for Schemas {
    type Break = DataFusionError;

    /// Its `ORDER BY` lies outside its `SELECT`.
    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Self::Break> {
        self.enter(query.body.as_select().map_or(&[][..], |it| &it.from))
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Self::Break> {
        self.leave()
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        self.enter(&select.from)
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<Self::Break> {
        self.leave()
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<Self::Break> {
        if let Expr::CompoundIdentifier(parts) = expression
            && let [.., _, table, _] = &parts[..]
            && let name = folded(table)
            && (self.given.aliases.contains(&name) || self.given.queries.contains(&name))
            && !self.listed.last().is_some_and(|it| it.contains(&name))
        {
            return ControlFlow::Break(unsupported(format!("{expression} beside another {table}")));
        }
        ControlFlow::Continue(())
    }
}

/// The names that a statement gives to things in `FROM`, and that it defines by `WITH`.
#[derive(Default)]
pub struct GivenNames {
    aliases: HashSet<String>,
    pub queries: HashSet<String>,
}

impl GivenNames {
    pub fn of(statement: &ast::Statement) -> Self {
        let mut given = Self::default();
        let _ = statement.visit(&mut given);
        given
    }
}

impl Visitor for GivenNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        self.queries.extend(named.map(|it| folded(&it.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::NestedJoin { alias, .. } = table
        {
            self.aliases.extend(alias.iter().map(|it| folded(&it.name)));
        }
        ControlFlow::Continue(())
    }
}
