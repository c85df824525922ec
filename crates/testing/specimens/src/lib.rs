//! Pins the encoding of every type that is stored or sent, in golden files.
//!
//! [`wire`] is positional, so a field that is added or moved changes the meaning of old bytes, and the
//! compiler says nothing. Each type that is decoded by itself therefore has a test, named `specimens`,
//! which calls one of these functions. The `generator` makes values that cover all of its variants, and
//! they are compared with a file in `tests/formats/specimens`. That has each value as JSON, which says
//! what it means, and then in hex, as it is encoded:
//!
//! ```text
//! {"Split":{"at":{"key":[2,15],"at":411},"id":670,"pinned":true}}
//! 0302020f9b039e0501
//! ```
//!
//! The names of the type's variants are pinned too, so that the simulator can tell a later format's from them.
//! Each test also decodes [`mutants()`] of its specimens, and checks that no type contains itself without a bound.
//! With `REFRESH_SPECIMENS` set, the files of formats that are still unreleased are written anew.
//!
//! Left out: what is encoded by hand, such as pages, locks and memos. The fixtures hold those.

mod generator;
mod mutants;

use std::{env, fs, path::PathBuf};

use serde::{Serialize, de::DeserializeOwned};
use tally_types::{FORMATS, wire};

pub use self::mutants::mutants;

/// How many damaged forms of each specimen are decoded.
const MUTANTS: usize = 500;
/// The variants through which a type may contain itself. The decoder of each bounds its depth.
const NESTED: [&str; 1] = ["Refusal::AtStep"];

/// The format of the last release, whose specimens are never refreshed.
const RELEASED: u8 = 13;

/// Pins a type that travels between nodes, or to routing clients. What a release that runs beside this
/// one sends of it must still mean the same.
pub fn sent<T: Serialize + DeserializeOwned>(name: &str) {
    read_each_released::<T>("sent", FORMATS.oldest, name);
    compare_newest("sent", name, &specimens::<T>(name));
}

/// Pins a stored type that is newer than format 9. What later releases stored of it must still mean the
/// same, so from then on the type may only gain variants, at the end of its enums.
pub fn newly_stored<T: Serialize + DeserializeOwned>(name: &str) {
    read_each_released::<T>("stored", 10, name);
    compare_newest("stored", name, &specimens::<T>(name));
}

/// Pins a stored type that has no conversion. What format 9 stored must still mean the same, so the type
/// may only gain variants, at the end of its enums. A name that changes needs `#[serde(rename)]`.
pub fn stored<T: Serialize + DeserializeOwned>(name: &str) {
    read_released::<T>("stored", 9, name);
    newly_stored::<T>(name);
}

/// Pins a stored type that was an `Old` in format 9, and what each old specimen is converted to.
pub fn converted<Old, T>(name: &str)
where
    Old: Serialize + DeserializeOwned + Into<T>,
    T: Serialize + DeserializeOwned,
{
    converted_where::<Old, T>(name, |_| true);
}

/// As [`converted`], for a type of which only some old values are still read.
pub fn converted_where<Old, T>(name: &str, is_read: impl Fn(&Old) -> bool)
where
    Old: Serialize + DeserializeOwned + Into<T>,
    T: Serialize + DeserializeOwned,
{
    let old = read_released::<Old>("stored", 9, name).into_iter().filter(is_read);
    let converted = old.map(|old| json(&old.into()) + "\n");
    compare_newest("converted", name, &converted.collect::<String>());
    newly_stored::<T>(name);
}

/// Values that between them have every variant of every enum in `T`.
pub fn values<T: DeserializeOwned>() -> Vec<T> {
    generator::values().0
}

fn compare_newest(kind: &str, name: &str, text: &str) {
    let file = path(&format!("{kind}-{}", FORMATS.newest), name);
    compare(file, text, FORMATS.newest > RELEASED);
}

/// Pins the type's variants, if it has any, fuzzes its decoder, and returns its specimens.
fn specimens<T: Serialize + DeserializeOwned>(name: &str) -> String {
    let (values, variants, nested) = generator::values::<T>();
    for branch in nested {
        assert!(
            NESTED.iter().any(|it| branch.ends_with(it)),
            "deep nesting of {branch} could overflow a stack"
        );
    }
    for value in &values {
        for mutant in mutants(&wire::encode(value)).take(MUTANTS) {
            // Either answer is right, but no panic is.
            drop(wire::decode::<T>(&mutant));
        }
    }
    if !variants.is_empty() {
        compare_newest(
            "variants",
            name,
            &String::from_iter(variants.into_iter().map(|it| it + "\n")),
        );
    }
    values.iter().map(specimen).collect()
}

fn specimen(value: &impl Serialize) -> String {
    format!("{}\n{}\n\n", json(value), hex::encode(wire::encode(value)))
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("its maps have plain keys")
}

/// Reads the specimens of every released format, from the `first`, that had this type.
fn read_each_released<T: Serialize + DeserializeOwned>(kind: &str, first: u8, name: &str) {
    for format in first..=RELEASED {
        if fs::exists(path(&format!("{kind}-{format}"), name)).unwrap() {
            read_released::<T>(kind, format, name);
        }
    }
}

/// Decodes the specimens that the release of a format made, and checks that each means what it did.
fn read_released<T: Serialize + DeserializeOwned>(kind: &str, format: u8, name: &str) -> Vec<T> {
    let file = path(&format!("{kind}-{format}"), name);
    let text = fs::read_to_string(&file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
    let decode = |old: &str| {
        let bytes = old.lines().nth(1).and_then(|line| hex::decode(line).ok());
        let value = wire::decode::<T>(&bytes.expect("the second line is hex"))
            .unwrap_or_else(|error| panic!("format {format} cannot be read ({error}):\n{old}"));
        assert_eq!(specimen(&value), old, "format {format} is read as something else, in {file:?}");
        value
    };
    text.split_inclusive("\n\n").map(decode).collect()
}

fn compare(file: PathBuf, text: &str, is_unreleased: bool) {
    if is_unreleased && env::var_os("REFRESH_SPECIMENS").is_some() {
        fs::create_dir_all(file.with_file_name("")).and_then(|()| fs::write(&file, text)).unwrap();
    }
    let pinned = fs::read_to_string(&file).unwrap_or_default();
    let difference = pinned.lines().zip(text.lines()).find(|(pinned, found)| pinned != found);
    let (old, new) = difference.unwrap_or(("(one ends early)", ""));
    let advice = match is_unreleased {
        true => "If that is meant, run `make specimens`",
        false => "That format is released, so this needs a new one",
    };
    assert!(pinned == text, "the encoding in {file:?} has changed. {advice}.\n- {old}\n+ {new}");
}

fn path(folder: &str, name: &str) -> PathBuf {
    let root = [env!("CARGO_MANIFEST_DIR"), "../../../tests/formats/specimens", folder];
    PathBuf::from_iter(root).join(name).with_extension("txt")
}
