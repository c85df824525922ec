//! The `Tokens` service.

use std::time::Duration;

use tally_client::{Client, Difference, Error};
use tally_ledger::actions::Operation;
use tally_security::Token;
use tally_types::{Position, Timestamp};

use super::{Api, Result};
use crate::{
    access::{
        Caller, Holder, Life, Rights, Rotation, TokenTable,
        token_orders::{self, Rotated},
    },
    proto::*,
};

/// The longest that a token can be made for, and the longest overlap.
const MAX_LIFE_MS: u64 = 3660 * 86_400_000;

impl Api {
    fn require_certs(&self) -> Result<()> {
        // A token would be made for anybody, in the clear, and be valid once the cluster is secure.
        let refusal = || Problem::invalid("request", "only a node with `certs` makes tokens");
        self.authorizer.is_secure().then_some(()).ok_or_else(refusal)
    }

    pub async fn create_token(
        &self,
        caller: &Caller,
        NewToken { name, role, id, accounts, expires_in_ms }: NewToken,
    ) -> Result<CreatedToken> {
        self.require_certs()?;
        let lasts = lifetime(expires_in_ms)?;
        let tenant = accounts.as_deref().map(str::parse).transpose()?;
        let rights =
            Rights::new(role.parse().map_err(|why| Problem::invalid("role", why))?, tenant)?;
        let holder = Holder::new(&name, rights)?;
        let client = self.client();
        let id = client.order_id(id).await?;
        let life = match lasts {
            Some(_) => Life::new(directory_time(&client).await?, lasts),
            None => Life::default(),
        };
        let term = lasts.map(|it| format!(" for {}", humantime::format_duration(it)));
        let terms = format!("{role}{}", term.unwrap_or_default());
        let operation = Operation::create_token(name.clone(), &terms, tenant);
        caller.announce(operation, &client).await?;
        let token = Token::generate();
        let result = token_orders::create(&self.client(), &id, &holder, token.hash(), &life).await;
        tracing::info!(name, role, accounts, ?lasts, ?result, "creating a token");
        if !result? {
            return Err(Error::IdConflict(Difference::Token).into());
        }
        Ok(reveal(&token, describe(holder, &life)))
    }

    pub async fn rotate_token(
        &self,
        caller: &Caller,
        RotateTokenRequest { name, id, overlap_ms, expires_in_ms }: RotateTokenRequest,
    ) -> Result<CreatedToken> {
        self.require_certs()?;
        require_name(&name)?;
        let overlap = overlap_ms.filter(|ms| *ms <= MAX_LIFE_MS).map(Duration::from_millis);
        let overlap = overlap
            .ok_or_else(|| Problem::invalid("overlap_ms", "is needed, and is at most ten years"))?;
        let rotation = Rotation { overlap, lasts: lifetime(expires_in_ms)? };
        let (client, token) = (self.client(), Token::generate());
        let (id, now) = (client.order_id(Some(id)).await?, directory_time(&client).await?);
        let operation = Operation::RotateToken { name: name.clone(), overlap };
        let announce = caller.announce(operation, &client);
        let result =
            token_orders::rotate(&client, &id, (&name, token.hash()), (rotation, now), announce)
                .await;
        match result? {
            Rotated::Done(holder, table) => {
                tracing::info!(name, ?rotation, "rotated a token");
                self.authorizer.note_revocation(&table);
                Ok(reveal(&token, describe(holder, &table.life_of(&name))))
            }
            Rotated::Repeat => Err(Error::IdConflict(Difference::Token).into()),
            Rotated::NoSuchName => Err(unknown()),
        }
    }

    pub async fn list_tokens(&self, _: ListTokensRequest) -> Result<TokenList> {
        let table = TokenTable::read(&self.client()).await?;
        let tokens =
            table.holders().map(|holder| describe(holder.clone(), &table.life_of(&holder.name)));
        Ok(TokenList { tokens: tokens.collect() })
    }

    pub async fn revoke_token(
        &self,
        caller: &Caller,
        RevokeTokenRequest { name, id }: RevokeTokenRequest,
    ) -> Result<TokenHolder> {
        require_name(&name)?;
        let id = self.client().order_id(id).await?;
        let client = self.client();
        let announce = caller.announce(Operation::RevokeToken { name: name.clone() }, &client);
        let note = |table: &TokenTable| self.authorizer.note_revocation(table);
        let result = token_orders::revoke(&client, &id, &name, announce, note).await;
        let result = result.map(|found| found.map(|rights| Holder { name: name.into(), rights }));
        tracing::info!(?result, "revoking a token");
        let holder = result?.ok_or_else(unknown)?;
        Ok(describe(holder, &Life::default()))
    }
}

/// What every stored end is counted from. This node's own clock may be wrong.
async fn directory_time(client: &Client) -> Result<Timestamp> {
    Ok(client.clock_at(Position::first()).await?.latest)
}

fn unknown() -> Problem {
    Problem::not_found("no token has that name")
}

/// Any other text may be a token that was pasted by mistake, so it is neither logged nor stored.
fn require_name(name: &str) -> Result<()> {
    Holder::is_valid_name(name).then_some(()).ok_or_else(unknown)
}

fn lifetime(expires_in_ms: Option<u64>) -> Result<Option<Duration>> {
    if expires_in_ms.is_some_and(|ms| !(1..=MAX_LIFE_MS).contains(&ms)) {
        return Err(Problem::invalid("expires_in_ms", "is above zero, and at most ten years"));
    }
    Ok(expires_in_ms.map(Duration::from_millis))
}

fn reveal(token: &Token, holder: TokenHolder) -> CreatedToken {
    let TokenHolder { name, role, accounts, expires_at, overlap_ends_at } = holder;
    CreatedToken { name, role, token: token.reveal().into(), accounts, expires_at, overlap_ends_at }
}

fn describe(Holder { name, rights }: Holder, life: &Life) -> TokenHolder {
    let accounts = rights.tenant().map(|tenant| tenant.to_string());
    let [expires_at, overlap_ends_at] =
        [life.expires_at(), life.overlap_ends_at()].map(|it| it.map(|at| at.0));
    let (name, role) = (name.to_string(), rights.role().to_string());
    TokenHolder { name, role, accounts, expires_at, overlap_ends_at }
}
