//! The requests of one `LedgerStream` call: starting them, and gathering their answers.
//!
//! Strong reads, and transfers that need no look-up and are not forced, go to the gateway with a callback, which costs no
//! task and no future. Every other request is a task that calls the same method of [`Api`] as its unary call does.
//!
//! A request stays in the stream's *window* from its start until its answer has been taken for
//! sending. So the window bounds both the work under way and the answers that a client leaves
//! unread. The answers of tasks can be large, so they wait encoded, and are charged to the connection.

mod plain_reads;

use std::{
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use tally_client::{AccountId, AsOf, Error, Expected, When};
use tally_security::Permission;
use tally_types::{Denial, Overload, limits::transaction_weight};
use tokio::sync::mpsc;

pub use self::plain_reads::take_plain_read;
use super::{
    Api, DEFAULT_PAGE, Result,
    accounts::resolve_cached,
    windows::{Sizes, WindowWeight, Windows},
};
use crate::{
    access::{Caller, confining, explain, rules},
    history,
    proto::{stream_answer::Reply, stream_request::Call, *},
    request_context::RequestContext,
    slow_log::SlowRequests,
    stream_threads::StreamThread,
    unsent::{Charge, Reader},
};

/// A statement's page weighs as many as it has entries, up to this.
const MAX_PAGE_WEIGHT: usize = 1 << 15;
/// The weight of a request whose work or answer may be as large as the largest transfer.
const UNKNOWN_WEIGHT: usize = 64;
/// A message of answers ends at about this size. An answer that is larger has a message to itself.
const ANSWER_BYTES: usize = 1 << 20;
/// It begins with no more room than this.
const USUAL_ANSWER_BYTES: usize = 8 << 10;

/// The windows of streams, for a gateway that takes this weight from everybody. On a large node one
/// stream can carry 30,000 requests a second while a range fails over.
pub fn windows(gateway: usize) -> Windows {
    Windows::new(Sizes { usual: gateway / 4, small: gateway / 128, total: 2 * gateway })
}

/// One stream's requests.
pub struct Window {
    api: Arc<Api>,
    caller: Caller,
    /// The gateway, confined as the caller is.
    gateway: tally_client::Client,
    /// The history that the stream was opened with.
    expected: Option<Expected>,
    /// With the context of the call that opened the stream.
    slow: Arc<(Arc<SlowRequests>, Option<RequestContext>)>,
    reader: Arc<Reader>,
    weight: WindowWeight,
    /// How many requests are in the window, and how many of them its thread has been told of.
    requests: usize,
    reported: usize,
    /// The window is what bounds this channel.
    sender: mpsc::UnboundedSender<Finished>,
    finished: mpsc::UnboundedReceiver<Finished>,
    /// The answer that did not fit in the last message.
    left_over: Option<Finished>,
    thread: Arc<StreamThread>,
    /// Whether the caller's role allows a read of an account.
    may_read: bool,
    /// The size of the last message of answers.
    last_bytes: usize,
}

/// The right and the duty to answer one request.
struct Ticket {
    tag: u64,
    weight: usize,
    sender: mpsc::UnboundedSender<Finished>,
}

struct Finished {
    tag: u64,
    weight: usize,
    answer: Answer,
}

/// The usual answers become messages only as they are sent. A message is several times as large, and
/// its strings would be made on one thread and freed on another.
enum Answer {
    /// Of the transfer that started then.
    Receipt(Instant, ClientResult<tally_client::Receipt>),
    /// Of the read that started then, of this account.
    Account(Instant, u64, ClientResult<AsOf<Option<tally_client::Account>>>),
    Refusal(Box<Problem>),
    Encoded(Vec<u8>, Charge),
}

type ClientResult<T> = std::result::Result<T, Error>;

impl Ticket {
    fn refuse(self, problem: Problem) {
        self.finish(Answer::Refusal(problem.into()));
    }

    /// Answers with a result of any size. That of a read is shed, if the connection has no room.
    fn answer_encoded(self, result: Result<Reply>, is_read: bool, reader: &Arc<Reader>) {
        let mut encoded = Vec::new();
        append(self.tag, result, &mut encoded);
        if is_read && !reader.has_room_for(encoded.len()) {
            return self.refuse(Problem::overloaded(Overload::UnreadReplies));
        }
        let charge = reader.charge(encoded.capacity());
        self.finish(Answer::Encoded(encoded, charge));
    }

    fn finish(self, answer: Answer) {
        let Self { tag, weight, sender } = self;
        // The client may have gone.
        let _ = sender.send(Finished { tag, weight, answer });
    }
}

/// Adds one answer to an encoded [`StreamAnswers`].
fn append(tag: u64, result: Result<Reply>, message: &mut Vec<u8>) {
    const ANSWERS_FIELD: u32 = 1;
    let answer = StreamAnswer { tag, reply: Some(result.unwrap_or_else(Reply::Problem)) };
    prost::encoding::message::encode(ANSWERS_FIELD, &answer, message);
}

/// What a client has left without waiting for still counts in the metrics, once it ends.
impl Drop for Window {
    fn drop(&mut self) {
        self.thread.requests.fetch_sub(self.reported, Relaxed);
        if self.is_empty() {
            return;
        }
        let mut finished = mem::replace(&mut self.finished, mpsc::unbounded_channel().1);
        let api = self.api.clone();
        self.thread.pool.spawn(async move {
            while let Some(Finished { answer, .. }) = finished.recv().await {
                let (operation, start, error) = match answer {
                    Answer::Receipt(start, receipt) => ("create_transfer", start, receipt.err()),
                    Answer::Account(start, _, read) => ("get_account", start, read.err()),
                    Answer::Refusal(_) | Answer::Encoded(..) => continue,
                };
                api.metrics.count(operation, start.elapsed(), error.map(Problem::from).as_ref());
            }
        });
    }
}

impl Window {
    pub fn new(
        api: Arc<Api>,
        caller: Caller,
        reader: Arc<Reader>,
        thread: Arc<StreamThread>,
    ) -> Self {
        let (sender, finished) = mpsc::unbounded_channel();
        Self {
            weight: api.streams.open(),
            requests: 0,
            reported: 0,
            slow: Arc::new((api.slow.clone(), RequestContext::current())),
            may_read: caller.role.may(rules::of_stream_call(&Call::GetAccount(Default::default()))),
            last_bytes: 0,
            gateway: thread
                .gateway
                .clone()
                .confined_to(caller.tenant)
                .expecting(history::expected()),
            api,
            caller,
            expected: history::expected(),
            reader,
            sender,
            finished,
            left_over: None,
            thread,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.weight.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.is_empty() || (self.weight.has_room() && self.reader.has_room())
    }

    /// Whether the caller's token is still good.
    pub fn confirm(&self) -> Result<()> {
        self.caller.confirm().map_err(explain)
    }

    /// Asks a leaseholder for the time at this interval, until one answers. None answers a node that is cut off.
    pub fn reach_cluster(&self, interval: Duration) -> impl Future<Output = ()> + use<> {
        let gateway = self.api.gateway.clone();
        async move {
            loop {
                tokio::time::sleep(interval).await;
                if gateway.any_clock().await.is_ok() {
                    return;
                }
            }
        }
    }

    /// Starts a request. Whatever is wrong with it, it gets an answer.
    pub fn start(&mut self, StreamRequest { tag, mut call }: StreamRequest, now: Instant) {
        let ticket = self.ticket(tag, call.as_ref().map_or(1, weight));
        let needs_no_lookup = match &mut call {
            Some(Call::CreateTransfer(it)) => {
                let is_dated = it.effective_at.is_some() || it.effective_day.is_some();
                (!is_dated || self.gateway.known_calendar().is_some())
                    && it.reverses.is_none()
                    && !it.force()
                    && resolve_cached(&self.gateway, &mut it.legs)
            }
            _ => false,
        };
        match call {
            None => {
                let problem = Problem::invalid("call", "is missing, or newer than this node");
                ticket.refuse(problem);
            }
            Some(call) if !self.caller.role.may(rules::of_stream_call(&call)) => {
                ticket.refuse(Denial::Forbidden.into());
            }
            Some(Call::CreateTransfer(transfer)) if needs_no_lookup => {
                self.create_transfer(transfer, ticket, now);
            }
            Some(Call::GetAccount(GetAccountRequest {
                id,
                at: None,
                effective_through: None,
                details: None | Some(false),
            })) => {
                self.get_account(id, ticket, now);
            }
            Some(call) => {
                let (api, caller) = (self.api.clone(), self.caller.clone());
                let is_read = rules::of_stream_call(&call) == Permission::Read;
                let (reader, expected) = (self.reader.clone(), self.expected.clone());
                self.thread.pool.spawn(async move {
                    let reply = confining(caller.tenant, run(&api, &caller, call));
                    let reply = history::expecting(expected, reply).await;
                    ticket.answer_encoded(reply, is_read, &reader);
                });
            }
        }
    }

    /// As [`Self::start`], for a strong read of an account with no details.
    pub fn start_read(&mut self, tag: u64, account: u64, now: Instant) {
        let ticket = self.ticket(tag, 1);
        match self.may_read {
            true => self.get_account(account, ticket, now),
            false => ticket.refuse(Denial::Forbidden.into()),
        }
    }

    /// Answers a request that was not decoded.
    pub fn refuse(&mut self, tag: u64, problem: Problem) {
        self.ticket(tag, 1).refuse(problem);
    }

    fn ticket(&mut self, tag: u64, weight: usize) -> Ticket {
        self.weight.add(weight);
        self.requests += 1;
        Ticket { tag, weight, sender: self.sender.clone() }
    }

    /// Waits for an answer, and returns it with whichever others are ready, as an encoded
    /// [`StreamAnswers`]. Safe to cancel.
    pub async fn answers(&mut self) -> Vec<u8> {
        self.report_requests();
        let mut next = match self.left_over.take() {
            None => self.finished.recv().await,
            left_over => left_over,
        };
        let mut message = Vec::with_capacity(self.last_bytes.min(USUAL_ANSWER_BYTES));
        let (now, mut answered, mut counts) = (Instant::now(), 0, self.api.metrics.batch());
        while let Some(Finished { tag, weight, answer }) = next.take() {
            if let Answer::Encoded(encoded, _) = &answer
                && !message.is_empty()
                && message.len() + encoded.len() > ANSWER_BYTES
            {
                self.left_over = Some(Finished { tag, weight, answer });
                break;
            }
            answered += weight;
            self.requests -= 1;
            let mut conclude = |operation, start, result: Result<Reply>| {
                counts.count(operation, now - start, result.as_ref().err());
                append(tag, result, &mut message);
            };
            match answer {
                Answer::Receipt(start, receipt) => {
                    let reply = receipt.map(|it| Reply::Receipt(Receipt::new("committed", it)));
                    conclude("create_transfer", start, reply.map_err(Problem::from));
                }
                Answer::Account(start, _, Ok(AsOf { timestamp, value: Some(ref account) })) => {
                    counts.count("get_account", now - start, None);
                    plain_reads::append_answer(tag, account, timestamp, &mut message);
                }
                Answer::Account(start, id, read) => {
                    let found = read.map_err(Problem::from).and_then(|it| Account::found(id, it));
                    conclude("get_account", start, found.map(Reply::Account));
                }
                Answer::Refusal(problem) => append(tag, Err(*problem), &mut message),
                Answer::Encoded(encoded, _charge) => message.extend_from_slice(&encoded),
            }
            if message.len() < ANSWER_BYTES {
                next = self.finished.try_recv().ok();
            }
        }
        drop(counts);
        self.weight.remove(answered);
        self.report_requests();
        self.last_bytes = message.len();
        message
    }

    fn report_requests(&mut self) {
        let reported = mem::replace(&mut self.reported, self.requests);
        self.thread.requests.fetch_add(self.requests.wrapping_sub(reported), Relaxed);
    }

    fn create_transfer(&self, transfer: Transfer, ticket: Ticket, start: Instant) {
        let answer = move |receipt| ticket.finish(Answer::Receipt(start, receipt));
        let slow = self.slow.clone();
        match tally_client::Transfer::try_from(transfer) {
            Err(invalid) => answer(Err(invalid.into())),
            Ok(transfer) => self.gateway.submit_transfer(transfer, move |transfer, receipt| {
                let (slow, context) = &*slow;
                slow.note(&transfer, receipt.as_ref(), start, || context.clone());
                answer(receipt);
            }),
        }
    }

    fn get_account(&self, id: u64, ticket: Ticket, start: Instant) {
        let answer = move |read| ticket.finish(Answer::Account(start, id, read));
        self.gateway.submit_balance(AccountId(id), When::Now, answer);
    }
}

async fn run(api: &Api, caller: &Caller, call: Call) -> Result<Reply> {
    Ok(match call {
        Call::CreateTransfer(request) => {
            Reply::Receipt(api.create_transfer(caller, request).await?)
        }
        Call::GetAccount(request) => Reply::Account(api.get_account(request).await?),
        Call::FreezeAccount(request) => Reply::Receipt(api.freeze_account(caller, request).await?),
        Call::UnfreezeAccount(request) => {
            Reply::Receipt(api.unfreeze_account(caller, request).await?)
        }
        Call::SetCreditLimit(request) => {
            Reply::Receipt(api.set_credit_limit(caller, request).await?)
        }
        Call::SetLimits(request) => Reply::Receipt(api.set_limits(caller, request).await?),
        Call::SetMetadata(request) => Reply::Receipt(api.set_metadata(caller, request).await?),
        Call::ListTaggedTransfers(request) => {
            Reply::Transfers(api.list_tagged_transfers(request).await?)
        }
        Call::ListTaggedHolds(request) => Reply::Holds(api.list_tagged_holds(request).await?),
        Call::FindAccount(request) => Reply::Account(api.find_account(request).await?),
        Call::ListAccounts(request) => Reply::Accounts(api.list_accounts(caller, request).await?),
        Call::GetBalances(request) => Reply::Balances(api.get_balances(request).await?),
        Call::GetTransfer(request) => Reply::Transfer(api.get_transfer(request).await?),
        Call::ListEntries(request) => Reply::Statement(api.list_entries(request).await?),
        Call::OpenAccount(request) => Reply::Opened(api.open_account(caller, request).await?),
        Call::PlaceHold(request) => Reply::HoldReceipt(api.place_hold(request).await?),
        Call::CaptureHold(request) => Reply::Receipt(api.capture_hold(caller, request).await?),
        Call::ClosePeriod(request) => Reply::Receipt(api.close_period(caller, request).await?),
        Call::AdjustHold(request) => Reply::HoldReceipt(api.adjust_hold(request).await?),
        Call::CloseAccount(request) => Reply::Receipt(api.close_account(caller, request).await?),
        Call::VoidHold(request) => Reply::Receipt(api.void_hold(request).await?),
        Call::GetHold(request) => Reply::Hold(api.get_hold(request).await?),
        Call::CreateTransfers(request) => {
            Reply::Results(api.create_transfers(caller, request).await?)
        }
        Call::FindTransfer(request) => Reply::Transfer(api.find_transfer(request).await?),
        Call::FindHold(request) => Reply::Hold(api.find_hold(request).await?),
        Call::ListHolds(request) => Reply::Holds(api.list_holds(request).await?),
    })
}

/// What a request takes of the window. This is at least one, and a plain transfer's is one.
fn weight(call: &Call) -> usize {
    match call {
        Call::CreateTransfer(Transfer { legs, metadata, tags, .. })
        | Call::PlaceHold(Hold { legs, metadata, tags, .. }) => {
            transaction_weight(legs.len() + tags.len(), metadata.as_ref().map_or(0, String::len))
        }
        Call::CreateTransfers(batch) => {
            batch.transfers.iter().map(Transfer::weight).sum::<usize>().max(1)
        }
        Call::GetAccount(request) if !request.details() && request.effective_through.is_none() => 1,
        Call::OpenAccount(account) => account.weight(),
        Call::GetBalances(request) => request.accounts.len().max(1),
        Call::ListEntries(ListEntriesRequest { limit, .. })
        | Call::ListTaggedTransfers(ListTaggedRequest { limit, .. })
        | Call::ListTaggedHolds(ListTaggedRequest { limit, .. })
        | Call::ListAccounts(ListAccountsRequest { limit, .. })
        | Call::ListHolds(ListHoldsRequest { limit, .. }) => {
            (limit.unwrap_or(DEFAULT_PAGE) as usize).clamp(1, MAX_PAGE_WEIGHT)
        }
        Call::GetAccount(_)
        | Call::FreezeAccount(_)
        | Call::UnfreezeAccount(_)
        | Call::SetCreditLimit(_)
        | Call::SetLimits(_)
        | Call::SetMetadata(_)
        | Call::FindAccount(_)
        | Call::GetTransfer(_)
        | Call::FindTransfer(_)
        | Call::FindHold(_)
        | Call::CaptureHold(_)
        | Call::ClosePeriod(_)
        | Call::AdjustHold(_)
        | Call::CloseAccount(_)
        | Call::VoidHold(_)
        | Call::GetHold(_) => UNKNOWN_WEIGHT,
    }
}
