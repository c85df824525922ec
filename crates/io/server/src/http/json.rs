//! The JSON form of the messages. The build script attaches these helpers to their fields.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, MapAccess, Visitor, value::MapAccessDeserializer},
};
use tally_ledger::{BusinessDate, Invalid};

use crate::proto::{Change, Leg, Transfer, TransferKey};

/// Reads a JSON object, or names the field that is wrong.
pub fn parse<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, Invalid> {
    // Keeping track of the path is slow, so it is done only on a second pass.
    serde_json::from_slice(text).map(|Object(value)| value).map_err(|error| {
        let mut reader = serde_json::Deserializer::from_slice(text);
        let path = match serde_path_to_error::deserialize::<_, Object<T>>(&mut reader) {
            Err(traced) if error.is_data() && traced.path().iter().len() > 0 => {
                Some(traced.path().to_string())
            }
            _ => None,
        };
        blame(path, &error)
    })
}

fn blame(path: Option<String>, error: &serde_json::Error) -> Invalid {
    // Serde quotes the offending text, which can be as long as the body.
    let shorten = |text: &str| text[..text.floor_char_boundary(200)].to_owned();
    let problem = shorten(&error.to_string());
    let missing = problem.strip_prefix("missing field `").and_then(|rest| rest.split('`').next());
    match (path, missing) {
        (Some(path), Some(name)) => Invalid::new(format!("{path}.{name}"), "is required"),
        (None, Some(name)) => Invalid::new(name, "is required"),
        (Some(path), None) => Invalid::new(shorten(&path), problem),
        (None, None) => Invalid::new("body", problem),
    }
}

/// A struct, read only from an object. Serde would also take an array of its fields.
struct Object<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(map))
            }
        }

        deserializer.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

/// Reads a list of objects.
pub fn objects<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    Ok(Vec::<Object<T>>::deserialize(from)?.into_iter().map(|object| object.0).collect())
}

/// Reads an object, or null.
pub fn optional_object<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::<Object<T>>::deserialize(from)?.map(|object| object.0))
}

/// A leg as it is read.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LegFields {
    #[serde(default, with = "decimal")]
    account: Option<u64>,
    #[serde(with = "decimal")]
    amount: i64,
    currency: Option<String>,
    name: Option<String>,
}

impl TryFrom<LegFields> for Leg {
    type Error = &'static str;

    fn try_from(fields: LegFields) -> Result<Self, Self::Error> {
        let LegFields { account, amount, currency, name } = fields;
        match (account, &name) {
            (None, None) => Err("missing field `account`"),
            (Some(_), Some(_)) => Err("must have an `account` or a `name`, and not both"),
            _ => Ok(Self { account: account.unwrap_or_default(), amount, currency, name }),
        }
    }
}

/// A transfer as it is read.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferFields {
    id: String,
    #[serde(deserialize_with = "objects")]
    legs: Vec<Leg>,
    #[serde(default, with = "verbatim")]
    metadata: Option<String>,
    reference: Option<String>,
    #[serde(default, deserialize_with = "optional_object")]
    reverses: Option<TransferKey>,
    #[serde(default, deserialize_with = "date::as_given")]
    effective_at: Option<BusinessDate>,
    effective_day: Option<String>,
    force: Option<bool>,
    up_to: Option<bool>,
    #[serde(default)]
    tags: Vec<String>,
}

impl From<TransferFields> for Transfer {
    fn from(fields: TransferFields) -> Self {
        let TransferFields { id, legs, metadata, reference, reverses, force, up_to, tags, .. } =
            fields;
        let (effective_at, effective_day) = date::fields(fields.effective_at, fields.effective_day);
        Self {
            id,
            legs,
            metadata,
            reference,
            reverses,
            effective_at,
            effective_day,
            force,
            up_to,
            tags,
        }
    }
}

/// A change leaves out the fields that its kind does not have. But a capture of nothing does have `legs`.
impl Serialize for Change {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct WithEmptyLegs<'a> {
            #[serde(flatten, serialize_with = "Change::serialize")]
            change: &'a Change,
            legs: [(); 0],
        }
        if self.hold.is_some() && self.legs.is_empty() {
            return WithEmptyLegs { change: self, legs: [] }.serialize(to);
        }
        Change::serialize(self, to)
    }
}

impl std::str::FromStr for Change {
    type Err = Invalid;

    fn from_str(line: &str) -> Result<Self, Invalid> {
        parse(line.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Change {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Change::deserialize(from)
    }
}

/// Integers, written as decimal strings and read from strings or numbers.
pub mod decimal {
    use super::*;

    /// An integer, or an option or list of them.
    pub trait Integers: Sized {
        type Json: Serialize + de::DeserializeOwned;
        fn to_json(&self) -> Self::Json;
        fn from_json(json: Self::Json) -> Self;
    }

    pub fn serialize<T: Integers, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        value.to_json().serialize(to)
    }

    pub fn deserialize<'de, T: Integers, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        T::Json::deserialize(from).map(T::from_json)
    }

    /// One integer in JSON.
    pub struct Decimal<T>(T);

    /// Reads an integer that is written in decimal.
    pub fn from_text<T: Integer>(text: &str) -> Option<T> {
        text.parse().ok().filter(|_| !text.starts_with('+'))
    }

    pub trait Integer: itoa::Integer + std::str::FromStr + TryFrom<u64> + TryFrom<i64> {
        const EXPECTED: &str;
    }

    macro_rules! integer {
        ($type:ty, $expected:literal) => {
            impl Integer for $type {
                const EXPECTED: &str = $expected;
            }

            impl Integers for $type {
                type Json = Decimal<Self>;

                fn to_json(&self) -> Self::Json {
                    Decimal(*self)
                }

                fn from_json(json: Self::Json) -> Self {
                    json.0
                }
            }
        };
    }

    integer!(u32, "an unsigned 32-bit integer");
    integer!(u64, "an unsigned 64-bit integer");
    integer!(i64, "a signed 64-bit integer");

    impl<T: Integers> Integers for Option<T> {
        type Json = Option<T::Json>;

        fn to_json(&self) -> Self::Json {
            self.as_ref().map(T::to_json)
        }

        fn from_json(json: Self::Json) -> Self {
            json.map(T::from_json)
        }
    }

    impl<T: Integers> Integers for Vec<T> {
        type Json = Vec<T::Json>;

        fn to_json(&self) -> Self::Json {
            self.iter().map(T::to_json).collect()
        }

        fn from_json(json: Self::Json) -> Self {
            json.into_iter().map(T::from_json).collect()
        }
    }

    impl<T: Integer> Serialize for Decimal<T> {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_str(itoa::Buffer::new().format(self.0))
        }
    }

    impl<'de, T: Integer> Deserialize<'de> for Decimal<T> {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            from.deserialize_any(Digits(PhantomData)).map(Self)
        }
    }

    /// Takes no floats, not even whole ones: they may have been rounded.
    struct Digits<T>(PhantomData<T>);

    impl<T: Integer> Visitor<'_> for Digits<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str(T::EXPECTED)
        }

        fn visit_u64<E: de::Error>(self, number: u64) -> Result<T, E> {
            T::try_from(number)
                .map_err(|_| E::invalid_value(de::Unexpected::Unsigned(number), &self))
        }

        fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
            T::try_from(number).map_err(|_| E::invalid_value(de::Unexpected::Signed(number), &self))
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
            from_text(text).ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
        }
    }
}

/// An optional timestamp, which may also be given as an RFC 3339 time.
pub mod moment {
    use tally_client::{Timestamp, parse_moment};

    pub use super::decimal::serialize;
    use super::*;

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
        let moment = from.deserialize_any(Moment(parse_moment, |moment| moment))?;
        Ok(moment.map(|moment| moment.0))
    }

    /// Holds what reads its text, and what takes its number.
    pub(super) struct Moment<T>(pub fn(&str) -> Result<T, String>, pub fn(Timestamp) -> T);

    impl<T> Visitor<'_> for Moment<T> {
        type Value = Option<T>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a whole number of nanoseconds since 1970, or an RFC 3339 time")
        }

        fn visit_unit<E>(self) -> Result<Self::Value, E> {
            Ok(None)
        }

        fn visit_u64<E>(self, nanos: u64) -> Result<Self::Value, E> {
            Ok(Some(self.1(Timestamp(nanos))))
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
            self.0(text).map(Some).map_err(E::custom)
        }
    }
}

/// An optional business date: a [`moment`], or a day.
pub mod date {
    use tally_client::parse_date;

    pub use super::decimal::serialize;
    use super::*;

    /// Reads a day as its start in UTC. Whatever is to place that day in a calendar must use [`as_given`].
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
        Ok(fields(as_given(from)?, None).0)
    }

    pub fn as_given<'de, D: Deserializer<'de>>(from: D) -> Result<Option<BusinessDate>, D::Error> {
        from.deserialize_any(moment::Moment(parse_date, BusinessDate::At))
    }

    /// The `effective_at` and the `effective_day` of a message, given those of its JSON.
    pub fn fields(at: Option<BusinessDate>, day: Option<String>) -> (Option<u64>, Option<String>) {
        match at {
            None => (None, day),
            Some(BusinessDate::At(moment)) => (Some(moment.0), day),
            Some(BusinessDate::Day(own)) => {
                (Some(own.start().0), day.or_else(|| Some(own.to_string())))
            }
        }
    }
}

/// Any JSON value, kept as its text, and shown [so that every reader takes it](tally_ledger::metadata).
/// Text that came by gRPC and is not JSON is shown as a string.
pub mod verbatim {
    use serde_json::value::RawValue;

    use super::*;

    pub fn serialize<S: Serializer>(text: &Option<String>, to: S) -> Result<S::Ok, S::Error> {
        let json = text.as_deref().and_then(tally_ledger::metadata::readable);
        match json.as_deref().map(serde_json::from_str::<&RawValue>) {
            Some(Ok(json)) => json.serialize(to),
            _ => text.serialize(to),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
        Ok(Option::<Box<RawValue>>::deserialize(from)?.map(|json| Box::<str>::from(json).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proto::Transfer;

    #[test]
    fn numbers_and_strings_are_read_exactly_and_written_as_strings() {
        let text = r#"{"id":"a","legs":[{"account":18446744073709551615,"amount":"-9223372036854775808"}],"metadata":{"n": 1.10}}"#;
        let transfer: Transfer = parse(text.as_bytes()).unwrap();
        assert_eq!((transfer.legs[0].account, transfer.legs[0].amount), (u64::MAX, i64::MIN));
        let quoted = text.replace("18446744073709551615", r#""18446744073709551615""#);
        assert_eq!(serde_json::to_string(&transfer).unwrap(), quoted);
    }

    #[test]
    fn the_field_at_fault_is_named() {
        let leg = |leg: &str| format!(r#"{{"id":"a","legs":[{{"account":1,"amount":-1}},{leg}]}}"#);
        for (text, field) in [
            (leg(r#"{"account":-2,"amount":1}"#), "legs[1].account"),
            (leg(r#"{"account":"18446744073709551616","amount":1}"#), "legs[1].account"),
            (leg(r#"{"account":2,"amount":9223372036854775808}"#), "legs[1].amount"),
            (leg(r#"{"account":2,"amount":1.0}"#), "legs[1].amount"),
            (leg(r#"{"account":2,"amount":" 1"}"#), "legs[1].amount"),
            (leg(r#"{"account":2,"amount":null}"#), "legs[1].amount"),
            (leg(r#"{"account":2}"#), "legs[1].amount"),
            (leg(r#"{"account":2,"amount":1,"curency":"EUR"}"#), "legs[1].curency"),
            (leg("[2,1]"), "legs[1]"),
            (leg(r#"{"account":2,"amount":1}"#) + "x", "body"),
            (r#"{"legs":[]}"#.into(), "id"),
            (r#"{"id":7,"legs":[]}"#.into(), "id"),
            (r#"["a",[]]"#.into(), "body"),
            (r#"{"id":"a","legs":["#.into(), "body"),
        ] {
            assert_eq!(parse::<Transfer>(text.as_bytes()).unwrap_err().field, field, "{text}");
        }
    }
}
