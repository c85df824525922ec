//! What a token allows, and how a request learns which accounts it is confined to.

use serde::{Deserialize, Serialize};
use tally_client::{Invalid, Tenant};
use tally_security::Role;

/// A role, and perhaps a span of accounts, as they are stored. Format 9 stored only a [`Role`], and the
/// first variants are encoded as those were.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rights {
    Admin,
    App,
    Auditor,
    Treasurer,
    Monitor,
    Confined(Role, Tenant),
}

impl Rights {
    pub fn new(role: Role, tenant: Option<Tenant>) -> Result<Self, Invalid> {
        Ok(match (role, tenant) {
            // An admin could make itself another token, and a monitor sees no accounts.
            (Role::Admin | Role::Monitor, Some(_)) => {
                return Err(Invalid::new("accounts", format!("cannot go with the role {role}")));
            }
            (role, Some(tenant)) => Self::Confined(role, tenant),
            (Role::Admin, None) => Self::Admin,
            (Role::App, None) => Self::App,
            (Role::Auditor, None) => Self::Auditor,
            (Role::Treasurer, None) => Self::Treasurer,
            (Role::Monitor, None) => Self::Monitor,
        })
    }

    pub fn role(self) -> Role {
        match self {
            Self::Admin => Role::Admin,
            Self::App => Role::App,
            Self::Auditor => Role::Auditor,
            Self::Treasurer => Role::Treasurer,
            Self::Monitor => Role::Monitor,
            Self::Confined(role, _) => role,
        }
    }

    pub fn tenant(self) -> Option<Tenant> {
        if let Self::Confined(_, tenant) = self { Some(tenant) } else { None }
    }
}

tokio::task_local! {
    static TENANT: Option<Tenant>;
}

/// Serves a request whose caller is confined to `tenant`, or is not confined.
pub fn confining<F: Future>(tenant: Option<Tenant>, request: F) -> impl Future<Output = F::Output> {
    TENANT.scope(tenant, request)
}

impl super::Authorizer {
    /// What the request that is being served is confined to. On a secure node, code that runs outside
    /// [`confining`] reaches no account, so that forgetting it cannot open the books.
    pub fn tenant(&self) -> Option<Tenant> {
        self.is_secure().then(|| TENANT.try_get().unwrap_or(Some(Tenant::NOBODY))).flatten()
    }
}
