//! PostgreSQL's isolation levels. Nothing is written, so a level decides only how long a snapshot lasts.

use std::borrow::Cow;

use datafusion::sql::sqlparser::{
    ast::{TransactionIsolationLevel, TransactionMode},
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer},
};

use crate::error::{Error, Result};

/// The setting with the level of the present transaction.
pub const ISOLATION: &str = "transaction_isolation";
/// The setting with the level of the transactions that ask for none.
pub const DEFAULT_ISOLATION: &str = "default_transaction_isolation";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    #[default]
    Serializable,
}

impl Isolation {
    /// Reads the value of the setting `name`.
    pub fn parse(name: &str, value: &str) -> Result<Self> {
        let all =
            [Self::ReadUncommitted, Self::ReadCommitted, Self::RepeatableRead, Self::Serializable];
        let problem = "expected read uncommitted, read committed, repeatable read or serializable";
        let found = all.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(value));
        found.ok_or_else(|| Error::Setting { name: name.into(), problem })
    }

    /// The level that these modes ask for. Of several, the last counts.
    pub fn among(modes: &[TransactionMode]) -> Option<Self> {
        use TransactionIsolationLevel as Level;
        modes.iter().rev().find_map(|mode| match mode {
            TransactionMode::AccessMode(_) => None,
            TransactionMode::IsolationLevel(level) => Some(match level {
                Level::ReadUncommitted => Self::ReadUncommitted,
                Level::ReadCommitted => Self::ReadCommitted,
                Level::RepeatableRead | Level::Snapshot => Self::RepeatableRead,
                Level::Serializable => Self::Serializable,
            }),
        })
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }

    /// Whether all of a transaction's statements see one snapshot. Otherwise each takes its own.
    pub fn keeps_snapshot(self) -> bool {
        matches!(self, Self::RepeatableRead | Self::Serializable)
    }
}

/// The parser does not know the modes `DEFERRABLE` and `NOT DEFERRABLE`. They make no difference
/// here, so each becomes `READ ONLY`, which makes none either.
pub fn without_deferrable(text: &str) -> Cow<'_, str> {
    if !text.to_ascii_lowercase().contains("deferrable") {
        return text.into();
    }
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let mut tokens = tokens.unwrap_or_default();
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let statements = tokens.split(|it| it.token == Token::SemiColon);
    let mut modes = statements.flat_map(deferrable_modes).peekable();
    let (mut changed, mut place) = (String::new(), Location::new(1, 1));
    for letter in text.chars() {
        modes.next_if(|it| it.end <= place);
        match modes.peek() {
            Some(mode) if mode.start == place => changed.push_str("READ ONLY"),
            Some(mode) if mode.start < place => {}
            _ => changed.push(letter),
        }
        place = match letter {
            '\n' => Location::new(place.line + 1, 1),
            _ => Location::new(place.line, place.column + 1),
        };
    }
    changed.into()
}

fn deferrable_modes(statement: &[TokenWithSpan]) -> Vec<Span> {
    use Keyword::{BEGIN, CHARACTERISTICS, DEFERRABLE, NOT, SESSION, SET, START, TRANSACTION};
    let keyword = |it: &TokenWithSpan| match &it.token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    };
    let words = Vec::from_iter(statement.iter().map(keyword));
    let ([BEGIN | START, ..] | [SET, TRANSACTION, ..] | [SET, SESSION, CHARACTERISTICS, ..]) =
        words[..]
    else {
        return Vec::new();
    };
    let span = |last: usize| {
        let first = if words[last - 1] == NOT { last - 1 } else { last };
        Span::new(statement[first].span.start, statement[last].span.end)
    };
    (1..words.len()).filter(|it| words[*it] == DEFERRABLE).map(span).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferrable_is_replaced_only_among_a_transactions_modes() {
        let given = "SELECT 'é' deferrable;\nBEGIN NOT\n DEFERRABLE,deferrable; SET a = deferrable";
        let wanted = "SELECT 'é' deferrable;\nBEGIN READ ONLY,READ ONLY; SET a = deferrable";
        assert_eq!(without_deferrable(given), wanted);
    }
}
