//! Role-based access control: what each kind of client may do.

use std::{fmt, str::FromStr};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// A routing session that is opened with this header needs [`Permission::Audit`], for as long as it lasts.
pub const AUDIT_HEADER: &str = "tallydb-audit";

/// What a token's holder is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Does anything
    Admin,
    /// Moves money, and reads the change feed and the accounts that it names
    App,
    /// Reads everything, and changes nothing
    Auditor,
    /// As app, and may also let accounts go below zero, which creates money
    Treasurer,
    /// Reads only metrics and health
    Monitor,
}

/// What an operation asks of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Nothing, not even a token: health checks, and files that are the same in every cluster.
    Public,
    /// To see how the cluster is doing. It shows no money.
    Observe,
    /// To read accounts, transfers or keys that the caller names, and the change feed.
    Read,
    /// To change them.
    Write,
    /// To open an account that may go negative, or to give one a credit limit.
    GrantCredit,
    /// To go over all of the books.
    Audit,
    /// To change the cluster, or who may use it.
    Administer,
}

impl Role {
    /// Whether this role has `permission`.
    pub fn may(self, permission: Permission) -> bool {
        match permission {
            Permission::Public | Permission::Observe => true,
            Permission::Read => self != Self::Monitor,
            Permission::Write => !matches!(self, Self::Auditor | Self::Monitor),
            Permission::GrantCredit => matches!(self, Self::Admin | Self::Treasurer),
            Permission::Audit => matches!(self, Self::Admin | Self::Auditor),
            Permission::Administer => self == Self::Admin,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no role is hidden").get_name())
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        ValueEnum::from_str(text, false)
            .map_err(|_| "must be admin, treasurer, app, auditor or monitor")
    }
}
