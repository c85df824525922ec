//! Generates the messages that gRPC and HTTP share, so that `proto/` defines both interfaces.

use std::{env, error::Error, fs, path::Path};

use prost::Message;
use prost_types::{
    DescriptorProto, FieldDescriptorProto,
    field_descriptor_proto::{Label, Type},
    field_options::JsType,
};
use tonic_prost_build::Builder;

const ROOT: &str = "../../../proto";
const FILES: &[&str] = &[
    "tallydb/v1/tokens.proto",
    "tallydb/v1/ledger.proto",
    "tallydb/v1/changes.proto",
    "tallydb/v1/keys.proto",
    "tallydb/v1/cluster.proto",
    "tallydb/v1/actions.proto",
];
/// Its messages have no JSON form.
const STREAM_FILE: &str = "tallydb/v1/stream.proto";
/// Each kind of change has few of this message's fields, and its JSON has only those.
const SPARSE_MESSAGE: &str = "Change";
/// Most tokens have no end, and their JSON then has no field for one.
const TOKEN_MESSAGES: [&str; 2] = ["CreatedToken", "TokenHolder"];
/// The optional numbers and flags that JSON leaves out when they are absent.
const LEFT_OUT: &[&str] = &[
    "payer",
    "account",
    "amount",
    "adjusted_at",
    "force",
    "up_to",
    "min_balance",
    "max_balance",
    "block_debits",
    "daily_debits",
    "debited_today",
];
/// The fields that only gRPC has.
const NOT_IN_JSON: &[&str] = &["continues", "numeric_cursor"];
const DERIVE: &str = "#[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]";
/// A timestamp, or an RFC 3339 time. The OpenAPI document has it for query parameters too.
const MOMENT_PATTERN: &str = "^([0-9]{1,20}|[0-9]{4}-[0-9]{2}-[0-9]{2}[Tt ][0-9]{2}:[0-9]{2}:[0-9]{2}([.][0-9]+)?([Zz]|[+-][0-9]{2}:[0-9]{2}))$";
const DAY_PATTERN: &str = "^[0-9]{4}-[0-9]{2}-[0-9]{2}$";
/// The result of an item in a batch is a `oneof`, but in JSON it is like the answer to that item.
const RESULTS: [(&str, &str, &str); 2] = [
    ("OpenAccountResult", "opening", "open_account_result::Opening"),
    ("TransferResult", "outcome", "transfer_result::Outcome"),
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={ROOT}");
    println!("cargo::rustc-env=MOMENT_PATTERN={MOMENT_PATTERN}");
    // Reflection also describes the routing and backup services, whose code is the client crate's.
    let all = protox::compile(
        FILES.iter().chain(&[STREAM_FILE, "tallydb/v1/routing.proto", "tallydb/v1/backups.proto"]),
        [ROOT],
    )?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), all.encode_to_vec())?;

    let files = protox::compile(FILES.iter().chain(&[STREAM_FILE]), [ROOT])?;
    let mut builder = tonic_prost_build::configure().btree_map(".");
    let with_json = files.file.iter().filter(|file| file.name() != STREAM_FILE);
    for message in with_json.flat_map(|file| &file.message_type) {
        builder = describe(builder, message);
    }
    Ok(builder.compile_fds(files)?)
}

/// Says how a message looks as JSON.
fn describe(mut builder: Builder, message: &DescriptorProto) -> Builder {
    let name = format!("tallydb.v1.{}", message.name());
    // A path that starts with a dot takes in the message's `oneof` too.
    builder = builder
        .type_attribute(format!(".{name}"), DERIVE)
        .enum_attribute(format!(".{name}"), "#[serde(untagged)]");
    if let Some((_, oneof, shape)) = RESULTS.iter().find(|(name, ..)| *name == message.name()) {
        let attributes = format!("#[serde(flatten)] #[schema(value_type = {shape})]");
        return builder.field_attribute(format!("{name}.{oneof}"), attributes);
    }
    if message.name() == SPARSE_MESSAGE {
        // `http::json` implements the traits, by way of the functions that this derives.
        builder = builder.message_attribute(&name, r#"#[serde(remote = "Self")]"#);
    }
    if message.name() == "Leg" {
        // It needs an account or a name, and account 0 is not the same as none.
        builder = builder
            .message_attribute(&name, r#"#[serde(try_from = "crate::http::json::LegFields")]"#)
            .field_attribute(format!("{name}.account"), "#[serde(default)]");
    }
    if message.name() == "Transfer" {
        // In JSON, its `effective_at` may be a plain day.
        let fields = r#"#[serde(from = "crate::http::json::TransferFields")]"#;
        builder = builder.message_attribute(&name, fields);
    }
    for field in &message.field {
        let attributes = match (message.name(), field.name()) {
            // It is null for the accounts that have no name.
            ("AuditGroup", "prefix") => "#[schema(required)]".into(),
            // Without details, it has no such field.
            ("Entry", "legs") => attributes(field, true),
            (message, _) => {
                attributes(field, message == SPARSE_MESSAGE || TOKEN_MESSAGES.contains(&message))
            }
        };
        builder = builder.field_attribute(format!("{name}.{}", field.name()), attributes);
    }
    builder.message_attribute(name, "#[serde(deny_unknown_fields)]")
}

fn attributes(field: &FieldDescriptorProto, is_sparse: bool) -> String {
    if NOT_IN_JSON.contains(&field.name()) {
        return "#[serde(skip)]".into();
    }
    let (optional, repeated) = (field.proto3_optional(), field.label() == Label::Repeated);
    let as_string = field.options.as_ref().is_some_and(|it| it.jstype() == JsType::JsString);
    let (mut serde, mut schema) = (Vec::new(), None);
    if optional {
        serde.push("default");
    }
    // A line for `tallydb import` needs none, though the feed always gives one.
    if is_sparse && field.name() == "timestamp" {
        return format!("{} #[serde(default)] #[schema(required)]", attributes(field, false));
    }
    let is_moment =
        as_string && optional && ["at", "after", "since", "through"].contains(&field.name());
    let is_date = field.name() == "effective_at";
    match field.r#type() {
        _ if is_date => {
            serde.push(r#"with = "crate::http::json::date""#);
            schema = Some("Option<String>");
        }
        _ if is_moment || is_sparse && field.name() == "expires_at" => {
            serde.push(r#"with = "crate::http::json::moment""#);
            schema = Some("Option<String>");
        }
        _ if as_string => {
            serde.push(r#"with = "crate::http::json::decimal""#);
            schema = Some(match (optional, repeated) {
                (true, _) => "Option<String>",
                (_, true) => "Vec<String>",
                _ => "String",
            });
        }
        Type::Uint32 | Type::Uint64 => {
            serde.push(r#"deserialize_with = "crate::http::json::decimal::deserialize""#);
        }
        Type::String if field.name() == "metadata" => {
            serde.push(r#"with = "crate::http::json::verbatim""#);
            schema = Some("Option<serde_json::Value>");
        }
        Type::Message if repeated && !field.type_name().ends_with("TotalsEntry") => {
            serde.push(r#"deserialize_with = "crate::http::json::objects""#);
        }
        Type::Message if field.name() == "reverses" => {
            serde.push(r#"deserialize_with = "crate::http::json::optional_object""#);
        }
        _ => {}
    }
    // A number or a cursor that is absent is null, unless it is a date or is listed. The rest are left out.
    let is_left_out = is_date
        || (matches!(field.r#type(), Type::String | Type::Message) && field.name() != "next")
        || LEFT_OUT.contains(&field.name());
    if optional && (is_left_out || is_sparse) {
        serde.push(r#"skip_serializing_if = "Option::is_none""#);
    } else if repeated && (is_sparse || field.name() == "tags") {
        serde.push(r#"default, skip_serializing_if = "Vec::is_empty""#);
    }
    let pattern = match field.r#type() {
        _ if is_date => &format!(r#", pattern = "{MOMENT_PATTERN}|{DAY_PATTERN}""#),
        _ if is_moment => &format!(r#", pattern = "{MOMENT_PATTERN}""#),
        Type::Sint64 if as_string => r#", pattern = "^-?[0-9]{1,19}$""#,
        _ if as_string => r#", pattern = "^[0-9]{1,20}$""#,
        _ => "",
    };
    let schema = schema.map(|shape| format!("#[schema(value_type = {shape}{pattern})]"));
    format!("#[serde({})] {}", serde.join(", "), schema.unwrap_or_default())
}
