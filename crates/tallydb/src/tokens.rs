//! `tallydb token`.

use anyhow::Context;
use serde_json::json;
use tally_client::{Client, Tenant, grpc::Channel};
use tally_security::{Role, Token};
use tally_server::proto::{
    ListTokensRequest, NewToken, RevokeTokenRequest, TokenHolder, tokens_client::TokensClient,
};

use crate::{
    admin::IdOfOrder,
    output::{Output, table},
    remote::{Verb, answer, channel},
};

#[derive(Debug, clap::Args)]
pub struct Tokens {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// List the tokens' names, roles and accounts (the default)
    List,
    /// Make a token, and print it. It is never shown again
    Create {
        /// What logs will call its holder
        name: String,
        /// What it may do
        #[arg(long, value_enum)]
        role: Role,
        /// Confine it to these accounts, such as 1000-1999
        #[arg(long, value_name = "FIRST-LAST")]
        accounts: Option<Tenant>,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// End a token, on every node within about a second
    Revoke {
        name: String,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Print a new token and its hash, for the nodes' --root-token-hash. It needs no cluster
    Root,
}

impl Verb for Tokens {
    fn run_alone(&self, output: Output) -> Option<anyhow::Result<()>> {
        matches!(self.command, Some(Command::Root)).then(|| {
            let token = Token::generate();
            let text = format!("token  {}\nhash   {}", token.reveal(), token.hash());
            output.print(text, json!({"token": token, "hash": token.hash()}))
        })
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut service = service(client).await?;
        match self.command.unwrap_or(Command::List) {
            Command::List => {
                let list = answer(service.list_tokens(ListTokensRequest {}).await)?;
                let mut rows = table(["name", "role", "accounts"]);
                rows.add_rows(list.tokens.iter().map(|TokenHolder { name, role, accounts }| {
                    [name, role, accounts.as_deref().unwrap_or("all")]
                }));
                output.print(rows, json!(list))
            }
            Command::Create { name, role, accounts, id } => {
                let accounts = accounts.map(|tenant| tenant.to_string());
                let request = |id| NewToken { name, role: role.to_string(), id, accounts };
                let created =
                    id.send(async |id| answer(service.create_token(request(id)).await)).await?;
                output.print(&created.token, json!(created))
            }
            Command::Revoke { name, id } => {
                let request = |id| RevokeTokenRequest { name, id };
                let holder =
                    id.send(async |id| answer(service.revoke_token(request(id)).await)).await?;
                output.print(format!("Revoked {}.", holder.name), json!(holder))
            }
            Command::Root => unreachable!("it ran alone"),
        }
    }
}

async fn service(client: &Client) -> anyhow::Result<TokensClient<Channel>> {
    let mut result = None;
    for node in client.nodes().await?.iter().filter(|node| node.health.is_some()) {
        if result.insert(channel(client, &node.member).await).is_ok() {
            break;
        }
    }
    result.context("no node is live")?.map(TokensClient::new)
}
