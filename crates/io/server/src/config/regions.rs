//! How the setting `regions` is written: `"one"`, or lists of zones such as `[[1, 2], [3, 4], [5]]`.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tally_types::Regions;

const EXPECTED: &str =
    "expected \"one\", or the zones of each region, such as [[1, 2], [3, 4], [5]]";

/// The setting `regions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "toml::Value", try_from = "toml::Value")]
pub struct RegionsSetting(pub Regions);

impl TryFrom<toml::Value> for RegionsSetting {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        if value.as_str() == Some(Regions::ONE) {
            return Ok(Self::default());
        }
        let lists = value.try_into().map_err(|_| EXPECTED)?;
        Regions::new(lists).map(Self).map_err(|error| error.to_string())
    }
}

impl From<RegionsSetting> for toml::Value {
    fn from(RegionsSetting(regions): RegionsSetting) -> Self {
        match regions.lists() {
            [] => Regions::ONE.into(),
            lists => Self::try_from(lists).expect("zones are plain numbers"),
        }
    }
}

impl FromStr for RegionsSetting {
    type Err = String;

    /// As in the file, but `one` needs no quotes.
    fn from_str(text: &str) -> Result<Self, String> {
        Self::try_from(text.parse::<toml::Value>().unwrap_or_else(|_| text.into()))
    }
}
