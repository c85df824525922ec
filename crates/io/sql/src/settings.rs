//! PostgreSQL's run-time settings.
//!
//! Drivers set many that cannot change an answer here, and those are only kept. One that would change
//! PostgreSQL's answer is obeyed, or else refused, whether it comes at login or by `SET`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use datafusion::arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use tally_client::Timestamp;

use crate::{
    dialect::Zone,
    engine::VERSION,
    error::{Error, Result},
    isolation::{DEFAULT_ISOLATION, ISOLATION, Isolation},
};

pub const AS_OF: &str = "tallydb.as_of";
pub const HISTORY: &str = "tallydb.history";
const DATE_STYLE: &str = "datestyle";
const ENCODING: &str = "client_encoding";
pub const STATEMENT_TIMEOUT: &str = "statement_timeout";
pub const IDLE_SESSION_TIMEOUT: &str = "idle_session_timeout";
pub const IDLE_BLOCK_TIMEOUT: &str = "idle_in_transaction_session_timeout";
const TIMEOUTS: [&str; 3] = [STATEMENT_TIMEOUT, IDLE_SESSION_TIMEOUT, IDLE_BLOCK_TIMEOUT];
const SEARCH_PATH: &str = "search_path";
const ZONE: &str = "timezone";
const MAX_SETTINGS: usize = 100;

/// Settings that have one value only. A client is told them as it logs in.
pub const FIXED: [(&str, &str); 7] = [
    ("server_version", VERSION),
    ("server_encoding", "UTF8"),
    ("IntervalStyle", "postgres"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("default_transaction_read_only", "on"),
    ("transaction_read_only", "on"),
];

/// More settings that have one value only, which tools ask for.
const ALSO_FIXED: [(&str, &str); 5] = [
    ("default_table_access_method", "heap"),
    ("jit", "off"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("server_version_num", "160000"),
];

/// Each setting that has one value only, with that value.
pub fn all_fixed() -> impl Iterator<Item = (&'static str, &'static str)> {
    FIXED.into_iter().chain(ALSO_FIXED)
}

pub fn fixed(name: &str) -> Option<&'static str> {
    all_fixed().find(|(fixed, _)| fixed.eq_ignore_ascii_case(name)).map(|(_, value)| value)
}

#[derive(Clone, Default)]
pub struct Settings {
    pub as_of: Option<Timestamp>,
    pub history: Option<Arc<str>>,
    /// The level of the transactions that ask for none, if the user chose one.
    pub isolation: Option<Isolation>,
    /// `None` for UTC.
    pub zone: Option<Zone>,
    /// All that were set, as `SHOW` gives them.
    pub texts: BTreeMap<String, String>,
}

impl Settings {
    /// Of two values for one name, the later counts.
    pub fn at_login(given: &[(String, String)]) -> Result<Self> {
        let mut settings = Self::default();
        for (name, value) in given {
            // There is no transaction yet, so a level can only be meant for those to come.
            settings.take(if name == ISOLATION { DEFAULT_ISOLATION } else { name }, value)?;
        }
        Ok(settings)
    }

    /// Drivers name their machine's zone at login, unasked. So one that is not supported fails only
    /// the queries that depend on it. `SET` refuses it at once.
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if name == ZONE {
            Zone::named(value).as_ref().map(Zone::check).transpose()?;
        }
        self.take(name, value)
    }

    pub fn reset(&mut self, name: &str, defaults: &Self) -> Result<()> {
        if let Some(value) = defaults.texts.get(name) {
            return self.take(name, value);
        }
        match name {
            AS_OF => self.as_of = None,
            HISTORY => self.history = None,
            DEFAULT_ISOLATION => self.isolation = None,
            ZONE => self.zone = None,
            _ => refuse_misspelt(name)?,
        }
        self.texts.remove(name);
        Ok(())
    }

    fn take(&mut self, name: &str, value: &str) -> Result<()> {
        let invalid = |problem| Error::Setting { name: name.into(), problem };
        let refused = |advice: &str| Error::Unsupported(format!("{name} = '{value}'{advice}"));
        let mut text = value.to_owned();
        match name {
            AS_OF | HISTORY if value.is_empty() => {
                return Err(invalid("it is empty; give it a value, or use RESET"));
            }
            HISTORY => self.history = Some(value.into()),
            AS_OF => {
                let problem = "expected nanoseconds since 1970, or an RFC 3339 time";
                self.as_of = Some(parse_time(value).ok_or(invalid(problem))?);
            }
            _ if TIMEOUTS.contains(&name) && value.is_empty() => {
                return self.reset(name, &Self::default());
            }
            _ if TIMEOUTS.contains(&name) => {
                let problem = "expected milliseconds, or a duration such as 30s";
                parse_duration(value).ok_or(invalid(problem))?;
            }
            DEFAULT_ISOLATION => {
                text = self.isolation.insert(Isolation::parse(name, value)?).as_str().into();
            }
            ZONE => {
                self.zone = Zone::named(value);
                text = Zone::spell(value).into();
            }
            ENCODING => text = encoding(value).ok_or_else(|| refused(" (use UTF8)"))?.into(),
            DATE_STYLE => {
                text = date_style(value, &self.show(name)?).ok_or_else(|| refused(" (use ISO)"))?;
            }
            _ if changes_answers(name, value) => return Err(refused("")),
            _ if self.texts.len() >= MAX_SETTINGS && !self.texts.contains_key(name) => {
                return Err(Error::Limit("too many settings"));
            }
            _ => refuse_misspelt(name)?,
        }
        self.texts.insert(name.into(), text);
        Ok(())
    }

    /// The value of one of the timeouts, unless it is off.
    pub fn timeout(&self, name: &str) -> Option<Duration> {
        parse_duration(self.texts.get(name)?).filter(|limit| !limit.is_zero())
    }

    /// The `current_schema`, if a `search_path` is set.
    pub fn schema(&self) -> Option<&'static str> {
        first_schema(self.texts.get(SEARCH_PATH)?)
    }

    /// Whether queries see the same books under both.
    pub fn sees_as(&self, other: &Self) -> bool {
        (self.as_of, &self.history) == (other.as_of, &other.history)
    }

    pub fn show(&self, name: &str) -> Result<String> {
        let default = match name {
            AS_OF | "application_name" => Some(""),
            DATE_STYLE => Some("ISO, MDY"),
            DEFAULT_ISOLATION => Some(Isolation::default().as_str()),
            ENCODING => Some("UTF8"),
            _ if TIMEOUTS.contains(&name) => Some("0"),
            ZONE => Some("UTC"),
            SEARCH_PATH => Some("public"),
            _ => None,
        };
        let value = fixed(name).or(self.texts.get(name).map(String::as_str)).or(default);
        value.map(String::from).ok_or_else(|| Error::NoSetting(name.into()))
    }

    pub fn reported(&self) -> [(&'static str, String); 3] {
        [ENCODING, "DateStyle", "TimeZone"]
            .map(|name| (name, self.show(&name.to_lowercase()).expect("it has a default")))
    }
}

/// A misspelt `as_of` must not pass for one that took effect.
fn refuse_misspelt(name: &str) -> Result<()> {
    let is_ours = name.starts_with("tallydb") || name.contains("as_of");
    if is_ours { Err(Error::NoSetting(name.into())) } else { Ok(()) }
}

/// The encodings that PostgreSQL does not convert UTF-8 for. It reads only a name's letters and digits.
fn encoding(name: &str) -> Option<&'static str> {
    let name: String = name.chars().filter(char::is_ascii_alphanumeric).collect();
    match name.to_lowercase().as_str() {
        "utf8" | "unicode" => Some("UTF8"),
        "sqlascii" => Some("SQL_ASCII"),
        _ => None,
    }
}

/// The style that results if `words` are set on top of `current`, provided that dates are still written
/// as ISO 8601. The order of fields is only shown, since no date is read unless its year comes first.
fn date_style(words: &str, current: &str) -> Option<String> {
    words.split(',').try_fold(current.to_owned(), |style, word| {
        match word.trim().to_lowercase().as_str() {
            "iso" => Some(style),
            "mdy" | "us" | "noneuro" | "noneuropean" => Some("ISO, MDY".into()),
            "dmy" | "euro" | "european" => Some("ISO, DMY".into()),
            "ymd" => Some("ISO, YMD".into()),
            _ => None,
        }
    })
}

/// Of PostgreSQL's settings, these are the others that change how a supported query is read, or how
/// its result is written. Each is obeyed only at its default. The rest make no difference here.
fn changes_answers(name: &str, value: &str) -> bool {
    let value = value.to_lowercase();
    let is_any = |words: &[&str]| words.contains(&&*value);
    match name {
        "array_nulls" | "standard_conforming_strings" => !is_any(&["on", "true", "yes", "1"]),
        "quote_all_identifiers" | "replication" | "transform_null_equals" => {
            !is_any(&["off", "false", "no", "0"])
        }
        "bytea_output" => !is_any(&["hex"]),
        "intervalstyle" => !is_any(&["postgres"]),
        // Each of these means as many digits as a double needs.
        "extra_float_digits" => !is_any(&["1", "2", "3"]),
        // These would change `current_user`.
        "role" | "session_authorization" => !is_any(&["none"]),
        SEARCH_PATH => !matches!(first_schema(&value), Some("public" | "pg_catalog")),
        _ => false,
    }
}

/// The first schema of a `search_path` that exists.
fn first_schema(path: &str) -> Option<&'static str> {
    path.split(',').find_map(|name| {
        let name = name.trim().trim_matches('"');
        let schemas = ["public", "pg_catalog", "information_schema"];
        schemas.into_iter().find(|it| it.eq_ignore_ascii_case(name))
    })
}

fn parse_time(text: &str) -> Option<Timestamp> {
    let dated = || string_to_timestamp_nanos(text).ok()?.try_into().ok();
    text.parse().ok().or_else(dated).map(Timestamp)
}

fn parse_duration(text: &str) -> Option<Duration> {
    text.parse().map(Duration::from_millis).ok().or_else(|| humantime::parse_duration(text).ok())
}

#[test]
fn a_session_that_is_full_of_settings_can_still_change_and_reset_them() {
    let mut settings = Settings::default();
    (0..MAX_SETTINGS).for_each(|number| settings.set(&format!("s{number}"), "1").unwrap());
    assert!(settings.set("another", "1").is_err());
    settings.set("s0", "2").unwrap();
    settings.reset("s0", &Settings::default()).unwrap();
    settings.set("another", "1").unwrap();
}
