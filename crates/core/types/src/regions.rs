//! Which zones share a region, as the operator has declared it.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

/// Names a region within one table: its lowest zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RegionId(pub u16);

/// A table of regions. By default it lists no zones, and all of them are in one region.
///
/// Two tables that group the zones alike are equal, in whatever order they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions(Vec<Vec<u16>>);

/// Why lists of zones are no table of regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegionsError {
    /// There is no list, or an empty one.
    #[error("there must be a region, and each region needs a zone")]
    Empty,
    /// A list has zone 0.
    #[error("zones count from 1")]
    ZoneZero,
    /// A zone is there more than once.
    #[error("zone {0} is listed twice")]
    Repeated(u16),
}

impl Regions {
    /// How the default table is written.
    pub const ONE: &str = "one";

    /// A table with one region for each list of zones.
    pub fn new(mut regions: Vec<Vec<u16>>) -> Result<Self, RegionsError> {
        if regions.is_empty() || regions.iter().any(Vec::is_empty) {
            return Err(RegionsError::Empty);
        }
        let mut seen = BTreeSet::new();
        for &zone in regions.iter().flatten() {
            if zone == 0 {
                return Err(RegionsError::ZoneZero);
            }
            if !seen.insert(zone) {
                return Err(RegionsError::Repeated(zone));
            }
        }
        regions.iter_mut().for_each(|zones| zones.sort_unstable());
        regions.sort_unstable();
        Ok(Self(regions))
    }

    /// The zones of each region, in order. The default table has no lists.
    pub fn lists(&self) -> &[Vec<u16>] {
        &self.0
    }

    /// How many regions there are.
    pub fn count(&self) -> usize {
        self.0.len().max(1)
    }

    /// Whether an entry commits only once two regions have it. Of only two regions, either would then
    /// stop the other.
    pub fn commit_in_two(&self) -> bool {
        self.count() >= 3
    }

    /// The region of a zone, unless the table leaves that zone out.
    pub fn of(&self, zone: u16) -> Option<RegionId> {
        if self.0.is_empty() {
            return Some(RegionId(1));
        }
        self.0.iter().find(|zones| zones.contains(&zone)).map(|zones| RegionId(zones[0]))
    }

    /// The zones that the table lists for a region.
    pub fn zones_of(&self, region: RegionId) -> &[u16] {
        self.0.iter().find(|zones| zones[0] == region.0).map_or(&[], Vec::as_slice)
    }
}

/// As the flag `--regions` takes it.
impl fmt::Display for Regions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.0.is_empty() { f.write_str(Self::ONE) } else { write!(f, "{:?}", self.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_a_table_does_not_matter() {
        let table = Regions::new(vec![vec![5], vec![4, 3], vec![2, 1]]).unwrap();
        assert_eq!(table.to_string(), "[[1, 2], [3, 4], [5]]");
        assert_eq!(
            [2, 4, 6].map(|zone| table.of(zone)),
            [Some(RegionId(1)), Some(RegionId(3)), None]
        );
    }

    #[test]
    fn each_zone_is_in_one_region() {
        assert_eq!(Regions::new(vec![vec![1, 2], vec![2]]), Err(RegionsError::Repeated(2)));
        assert_eq!(Regions::new(vec![vec![1], vec![]]), Err(RegionsError::Empty));
        assert_eq!(Regions::new(vec![]), Err(RegionsError::Empty));
        assert_eq!(Regions::new(vec![vec![0]]), Err(RegionsError::ZoneZero));
    }
}
