//! The row that lists the cluster's tokens.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_client::{Client, Cluster, Error, Invalid, Via, When};
use tally_security::TokenHash;
use tally_types::{DataRequest, Key, Map, Response, TOKENS_KEY, Timestamp, Value, wire};

use super::Rights;

/// Every node reads the whole row every second, so it must stay small.
const MAX_TOKENS: usize = 256;
/// How many of a name's earlier tokens may still work.
const MAX_ROTATED: usize = 4;
/// The name that logs give the token in a node's configuration.
const ROOT: &str = "root";

/// Whose a token is.
#[derive(Clone, Debug, PartialEq)]
pub struct Holder {
    pub name: Arc<str>,
    pub rights: Rights,
}

impl Holder {
    pub(super) fn root() -> Self {
        Self { name: ROOT.into(), rights: Rights::Admin }
    }

    pub fn is_valid_name(name: &str) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
        name.bytes().all(is_plain) && (1..=64).contains(&name.len()) && name != ROOT
    }

    pub fn new(name: &str, rights: Rights) -> Result<Self, Invalid> {
        if !Self::is_valid_name(name) {
            return Err(Invalid::new(
                "name",
                "must be 1 to 64 letters, digits or -_.@, and not `root`",
            ));
        }
        Ok(Self { name: name.into(), rights })
    }
}

/// When a name's tokens stop working.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Life {
    /// For how long the newest was made, and when that ends.
    pub term: Option<(Duration, Timestamp)>,
    /// Those that rotations have replaced, each with the end of its overlap.
    rotated: Vec<(TokenHash, Timestamp)>,
}

impl Life {
    /// That of a token which is made `now`.
    pub fn new(now: Timestamp, lasts: Option<Duration>) -> Self {
        Self { term: lasts.map(|lasts| (lasts, now + lasts)), rotated: Vec::new() }
    }

    pub fn expires_at(&self) -> Option<Timestamp> {
        self.term.map(|(_, end)| end)
    }

    /// When the last of the earlier tokens ends, or ended.
    pub fn overlap_ends_at(&self) -> Option<Timestamp> {
        self.rotated.iter().map(|(_, end)| *end).max()
    }
}

/// What one token stands for.
pub(super) struct Pass {
    pub holder: Holder,
    /// The first moment at which it no longer works.
    pub ends: Option<Timestamp>,
    /// Whether a rotation has replaced it.
    pub is_rotated: bool,
}

/// The tokens that have been made and not revoked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenTable {
    /// Keeps each value of the row distinct, so that a late compare-and-swap cannot bring a token
    /// back (the ABA problem).
    revision: u64,
    tokens: BTreeMap<Arc<str>, (Rights, TokenHash)>,
    /// Of the names that have any end. Formats 9 to 11 had none, so this is stored behind the rest, unless it is empty.
    #[serde(skip)]
    lives: BTreeMap<Arc<str>, Life>,
}

impl Stored for TokenTable {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(self);
        if !self.lives.is_empty() {
            wire::append(&self.lives, &mut bytes);
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, wire::Malformed> {
        let table = wire::take(&mut bytes)?;
        Ok(if bytes.is_empty() { table } else { Self { lives: wire::decode(bytes)?, ..table } })
    }
}

impl TokenTable {
    /// Reads the table, with every change that has been acknowledged.
    pub async fn read(client: &Client<impl Cluster>) -> Result<Self, Error> {
        read_row(client, Key::new(TOKENS_KEY)).await
    }

    /// In order of name.
    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.tokens.iter().map(|(name, &(rights, _))| Holder { name: name.clone(), rights })
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    pub fn life_of(&self, name: &str) -> Life {
        self.lives.get(name).cloned().unwrap_or_default()
    }

    pub(super) fn by_hash(&self) -> Map<TokenHash, Pass> {
        let mut passes = Map::default();
        for ((_, hash), holder) in self.tokens.values().zip(self.holders()) {
            let life = self.life_of(&holder.name);
            for &(hash, end) in &life.rotated {
                passes.insert(
                    hash,
                    Pass { holder: holder.clone(), ends: Some(end), is_rotated: true },
                );
            }
            passes.insert(*hash, Pass { holder, ends: life.expires_at(), is_rotated: false });
        }
        passes
    }

    pub fn rights_of(&self, name: &str) -> Option<Rights> {
        self.tokens.get(name).map(|(rights, _)| *rights)
    }

    /// Whether it has the very token that another table has under a name.
    pub fn has_token_of(&self, other: &Self, name: &str) -> bool {
        self.tokens.get(name).is_some_and(|own| Some(own) == other.tokens.get(name))
    }

    /// Adds a holder's token from another cluster's table, with its end and the earlier ones that still work.
    pub fn take_from(
        &mut self,
        other: &Self,
        Holder { name, rights }: &Holder,
    ) -> Result<(), Invalid> {
        let holder = Holder::new(name, Rights::new(rights.role(), rights.tenant())?)?;
        self.insert(&holder, other.tokens[name].1, other.life_of(name))
    }

    pub(super) fn insert(
        &mut self,
        holder: &Holder,
        hash: TokenHash,
        life: Life,
    ) -> Result<(), Invalid> {
        if self.tokens.len() >= MAX_TOKENS {
            return Err(Invalid::new("name", format!("there are {MAX_TOKENS} tokens already")));
        }
        self.put(holder, hash, life);
        Ok(())
    }

    /// Gives `holder`, who has a token, a new one. None of its earlier ones outlasts the overlap, or works for longer than it
    /// would have. So a second rotation, after a lost answer, leaves the token that is in use its time.
    pub(super) fn rotate(
        &mut self,
        holder: &Holder,
        hash: TokenHash,
        Rotation { overlap, lasts }: Rotation,
        now: Timestamp,
    ) -> Result<(), Invalid> {
        let old = self.life_of(&holder.name);
        let mut life = Life::new(now, lasts.or(old.term.map(|(lasts, _)| lasts)));
        let newest = (self.tokens[&holder.name].1, old.expires_at().unwrap_or(Timestamp::MAX));
        let earlier = old.rotated.into_iter().chain([newest]);
        let cut_short = earlier.map(|(hash, end)| (hash, end.min(now + overlap)));
        life.rotated = cut_short.filter(|(_, end)| now < *end).collect();
        if life.rotated.len() > MAX_ROTATED {
            let problem =
                format!("has {MAX_ROTATED} earlier tokens that still work; wait for one to end");
            return Err(Invalid::new("name", problem));
        }
        self.put(holder, hash, life);
        Ok(())
    }

    fn put(&mut self, holder: &Holder, hash: TokenHash, life: Life) {
        self.revision += 1;
        self.tokens.insert(holder.name.clone(), (holder.rights, hash));
        self.lives.insert(holder.name.clone(), life);
        self.lives.retain(|_, life| *life != Life::default());
    }

    pub(super) fn remove(&mut self, name: &str) -> Option<Rights> {
        let (rights, _) = self.tokens.remove(name)?;
        self.lives.remove(name);
        self.revision += 1;
        Some(rights)
    }
}

/// What a rotation asks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    /// How long the earlier tokens go on working.
    pub overlap: Duration,
    /// How long the new one lasts, if not as long as the last was made for.
    pub lasts: Option<Duration>,
}

/// The value of a row that the server keeps in the directory's range. A row that would hold the default does not exist.
pub trait Stored: Default + PartialEq + Serialize + DeserializeOwned {
    fn encode(&self) -> Vec<u8> {
        wire::encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        wire::decode(bytes)
    }
}

/// Reads a row, with every change that has been acknowledged.
pub async fn read_row<T: Stored>(client: &Client<impl Cluster>, key: Key) -> Result<T, Error> {
    let read = DataRequest::Read { key, when: When::Now }.into();
    let Response::Row { head, .. } = client.cluster().call(read, Via::Route).await? else {
        return Err(Error::Unintelligible);
    };
    let decode = |value: &Value| T::decode(value).map_err(|_| Error::Unintelligible);
    head.row.map_or(Ok(T::default()), |row| decode(&row.value))
}

#[cfg(test)]
mod tests {
    use tally_security::Token;

    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<TokenTable>("token-table");
        tally_specimens::newly_stored::<Life>("token-life");
    }

    const DAY: Duration = Duration::from_secs(86_400);

    fn day(number: u32) -> Timestamp {
        Timestamp::ZERO + DAY * number
    }

    /// When each of these tokens ends, if the stored table has it.
    fn ends<const N: usize>(table: &TokenTable, hashes: [TokenHash; N]) -> [Option<Timestamp>; N] {
        let passes = TokenTable::decode(&table.encode()).unwrap().by_hash();
        hashes.map(|hash| Some(passes.get(&hash)?.ends.unwrap_or(Timestamp::MAX)))
    }

    #[test]
    fn no_rotation_lengthens_a_tokens_life_or_drops_one_before_its_overlap_ends() {
        let (holder, mut table) =
            (Holder::new("till", Rights::App).unwrap(), TokenTable::default());
        let hashes @ [first, second, third, fourth] = [(); 4].map(|()| Token::generate().hash());
        table.insert(&holder, first, Life::new(day(0), Some(DAY * 30))).unwrap();
        let overlap = |days| Rotation { overlap: DAY * days, lasts: None };
        table.rotate(&holder, second, overlap(7), day(25)).unwrap();
        table.rotate(&holder, third, overlap(7), day(26)).unwrap();
        assert_eq!(ends(&table, hashes), [Some(day(30)), Some(day(33)), Some(day(56)), None]);
        table.rotate(&holder, fourth, overlap(0), day(27)).unwrap();
        assert_eq!(ends(&table, hashes), [None, None, None, Some(day(57))]);

        let mut rotate = || table.rotate(&holder, Token::generate().hash(), overlap(1), day(28));
        assert_eq!([(); 5].map(|()| rotate().is_ok()), [true, true, true, true, false]);
        table.remove("till");
        assert!(table.by_hash().is_empty() && table.encode() == wire::encode(&table));
    }
}
