//! The `Tokens` service.

use tally_ledger::actions::Operation;
use tally_security::Token;

use super::{Api, Result};
use crate::{
    access::{Caller, Holder, TokenTable},
    proto::*,
};

impl Api {
    pub async fn create_token(
        &self,
        caller: &Caller,
        NewToken { name, role }: NewToken,
    ) -> Result<CreatedToken> {
        if !self.authorizer.is_secure() {
            // It would be made for anybody, in the clear, and be valid once the cluster is secure.
            return Err(Problem::invalid("request", "only a node with `certs` makes tokens"));
        }
        let holder =
            Holder::new(&name, role.parse().map_err(|why| Problem::invalid("role", why))?)?;
        let operation = Operation::CreateToken { name: name.clone(), role: role.clone() };
        caller.announce(operation, &self.client()).await?;
        let token = Token::generate();
        let result = TokenTable::add(&self.client(), &holder, token.hash()).await;
        tracing::info!(name, role, ?result, "creating a token");
        result?;
        Ok(CreatedToken { name, role, token: token.reveal().into() })
    }

    pub async fn list_tokens(&self, _: ListTokensRequest) -> Result<TokenList> {
        Ok(TokenList {
            tokens: TokenTable::read(&self.client()).await?.holders().map(describe).collect(),
        })
    }

    pub async fn revoke_token(
        &self,
        caller: &Caller,
        request: RevokeTokenRequest,
    ) -> Result<TokenHolder> {
        let unknown = || Problem::not_found("no token has that name");
        // A name that no token has may be any text, even a token that was pasted by mistake.
        if !TokenTable::read(&self.client()).await?.holders().any(|it| *it.name == request.name) {
            return Err(unknown());
        }
        let operation = Operation::RevokeToken { name: request.name.clone() };
        caller.announce(operation, &self.client()).await?;
        let result = TokenTable::remove(&self.client(), &request.name).await;
        tracing::info!(?result, "revoking a token");
        let holder = result?.ok_or_else(unknown)?;
        // It is revoked whether or not this node can learn of it early.
        let _ = self.authorizer.refresh(&self.client()).await;
        Ok(describe(holder))
    }
}

fn describe(holder: Holder) -> TokenHolder {
    TokenHolder { name: holder.name.to_string(), role: holder.role.to_string() }
}
