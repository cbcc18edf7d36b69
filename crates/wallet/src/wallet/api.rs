//! The calls that a part answers.

use std::collections::HashMap;
use std::time::Duration;

use thistle_books::old::OldLine;
use thistle_books::{
    Conditions, Entry, Errands, Payment, Plan, Receipt, Recipient, SendError, SignedErrands,
    StopsHeard, SubmitError, WalletError,
};
use thistle_client::Client;
use thistle_crypto::Signature;
use thistle_money::{
    Amount, Coin, Counted, Input, Lock, Note, OneTimeKey, PaymentUri, TxId, ViewKeys, WalletAddress,
};
use thistle_payout_rules::{Name, Row};
use thistle_signing::Unsigned;

use super::Wallet;
use crate::context::Result;
use crate::dispatcher::{Balance, HeadStart, LastBalance, Started};
use crate::orders::{
    Asking, Fingerprint, Look, OpenOrder, OrderState, Outcome, RefusedOrder, Twins,
};
use crate::payout::{Cancelled, Ended, Overview, Payout, PayoutError, PlanningError};
use crate::rescue::{RescueError, RescueReport, Risk};
use crate::sweeps::{Leaving, Sweep};
use crate::transfers::PaymentProof;
use crate::trips::Submitted;
use crate::watching::{Incomplete, SyncReport};

/// Passes each call to the part's method of the same name.
macro_rules! forward {
    ($part:ident: $(
        $(#[$doc:meta])* pub $(async $(@$is_async:tt)?)?
        fn $name:ident(&self $(, $argument:ident: $type:ty)* $(,)?) $(-> $result:ty)?;
    )*) => {
        impl Wallet {$(
            $(#[$doc])* pub $(async $($is_async)?)? fn $name(&self $(, $argument: $type)*) $(-> $result)? {
                self.0.$part.$name($($argument),*) $(.await $($is_async)?)?
            }
        )*}
    };
}

forward! {
    context:

    /// Makes everything so far durable. The wallet also does this by itself, soon after each change.
    pub fn flush(&self) -> Result<(), WalletError>;

    /// Waits until the changes so far are on disk.
    pub async fn durable(&self) -> Result<(), WalletError>;

    /// Stops at once and lets go of the store, as a crash would. [`Wallet::flush`] first for a clean stop.
    pub fn close(&self);

    /// Makes later requests through another client of the same host.
    pub fn set_client(&self, client: Client);

    /// The main address.
    pub fn address(&self) -> WalletAddress;

    /// What a watch-only copy needs.
    pub fn view_keys(&self) -> &ViewKeys;

    /// Whether the wallet has only a view key.
    pub fn is_watch_only(&self) -> bool;

    /// Whether it is a [desk](Wallet::open_desk), which writes the log and cannot sign.
    pub fn is_desk(&self) -> bool;

    /// Whether the log has moved to the key that desks have, as far as this copy has read.
    pub fn takes_desks(&self) -> Result<bool, WalletError>;

    /// Moves the log to that key, for good. Copies of earlier releases then stop. It may be repeated, and waits for
    /// as long as the network is unavailable.
    pub async fn admit_desks(&self) -> Result<(), WalletError>;

    /// Every unspent coin, largest first. Unlike all else here, it takes time for each coin.
    pub fn coins(&self) -> Result<Vec<Input>, WalletError>;

    /// How many there are.
    pub fn count_coins(&self) -> u64;

    /// The locks of the transactions that paid [`Wallet::coins`].
    pub fn payers(&self) -> Result<Vec<Lock>, WalletError>;

    /// Up to `limit` entries whose sequence numbers come after `after`. They are on disk, so a reader
    /// that remembers the last number misses none and sees none twice, whatever crashes.
    pub fn history(&self, after: u64, limit: usize) -> Result<Vec<Entry>, WalletError>;

    /// The entry of the incoming payment to this key. It may not be [durable](Wallet::durable) yet.
    pub fn received_entry(&self, key: &OneTimeKey) -> Result<Option<Entry>, WalletError>;

    /// Like [`Wallet::history`], but waits until there is an entry.
    pub async fn next_entries(&self, after: u64, limit: usize) -> Result<Vec<Entry>, WalletError>;

    /// The number of the last entry, on disk or not.
    pub fn entries_made(&self) -> u64;

    /// The number of the last entry in [`Wallet::history`].
    pub fn last_sequence(&self) -> u64;

    /// Waits until the wallet is closed or its store fails, and gives the cause.
    pub async fn stopped(&self) -> WalletError;

    /// Whether this copy began from the seed alone, and has yet to find all that no stalled cell hides.
    pub fn is_restoring(&self) -> bool;

    /// Logs what has happened so far, and clears the notes that this covers. An online wallet does so by
    /// itself within a minute, and so does a sync. It fails once the log has stood still for 10 s.
    pub async fn archive(&self) -> Result<(), WalletError>;

    /// What a program that is about to exit has left to do, if it has the turn at the log. In a few round trips at
    /// most, it shows readers that its entries are decided, and other copies that they need not wait for it.
    pub fn end_turn(&self) -> Option<impl Future<Output = ()>>;

    /// For a program that gets no chance to [archive](Wallet::archive) as it closes. The end of each payment is then
    /// logged at once, since a view key has no receipt without it.
    pub fn expect_sudden_close(&self);

    /// Waits until what has happened so far would outlive this disk, however long that takes.
    pub async fn await_archive(&self) -> Result<(), WalletError>;

    /// Has what has happened so far logged now, in the background, and not with the next batch.
    pub fn hurry_archive(&self);

    /// Takes in what other copies, and earlier lives of this one, have logged. Only `Ok` says that this
    /// is all: [`WalletError::UnreadPages`] and [`WalletError::Undecided`] come after taking in the rest.
    pub async fn read_archive(&self) -> Result<(), WalletError>;

    /// Fails if a stalled cell hides records of an earlier release, so that what this copy lacks may yet exist.
    pub fn check_archive(&self) -> Result<(), WalletError>;

    /// How far it has come through the log, while it knows of more.
    pub fn percent_read(&self) -> Option<u64>;

    /// Whether this copy has all that earlier releases archived, but for [gaps](Wallet::old_gaps).
    pub fn is_imported(&self) -> Result<bool, WalletError>;

    /// Whether a [rescue](Self::rescue) has begun in this store.
    pub fn is_rescued(&self) -> bool;

    /// Fails if one has.
    pub fn check_unrescued(&self) -> Result<(), WalletError>;

    /// Whether the log has the fence, as far as this copy has read.
    pub fn is_upgraded(&self) -> Result<bool, WalletError>;

    /// Whether a command may [upgrade](Wallet::upgrade) without asking: that is done, or no earlier release
    /// has made the seed or this store.
    pub fn may_upgrade(&self) -> Result<bool, WalletError>;

    /// Whether no copy of release 0.7.0 can be running: the wallet is upgraded, or a later release has made the seed.
    pub fn may_close(&self) -> bool;

    /// Writes the fences, after which copies that run 0.7.0 or less stop, and pay nothing more. It may be
    /// repeated, and waits for as long as the network is unavailable.
    pub async fn upgrade(&self) -> Result<(), WalletError>;

    /// Whether the log has given this id its one transaction.
    pub fn is_id_taken(&self, id: &str) -> Result<bool, WalletError>;

    /// A new, random id. It is like one of the caller's own, and any copy may be asked to pay or cancel it.
    ///
    /// It sends and stores nothing, so the caller must remember the id to repeat the payment.
    pub fn new_id(&self) -> Result<String, SendError>;
}

forward! {
    transfers:

    /// The date of the oldest transaction that is decided, and not known to be final. Its entries will have that date.
    pub fn unfinished_since(&self) -> Result<Option<u64>, WalletError>;

    /// The proof of the payment that we made to `key`, if we know which address it went to.
    pub fn prove(&self, key: &OneTimeKey) -> Result<Option<PaymentProof>, WalletError>;

    /// The same for a payment by any copy. `None` means that none was final when the call began, and that
    /// the log had none under way.
    pub async fn find_proof(&self, key: &OneTimeKey) -> Result<Option<PaymentProof>, WalletError>;

    /// The note of the payment that we made to `key`, to be handed over if its inbox cannot be reached.
    pub async fn note(&self, key: &OneTimeKey) -> Result<Option<Note>, WalletError>;
}

forward! {
    old:

    /// How much stalled cells hide of the invoices that 0.3.0 completed. It falls as they reopen, down to 0.
    pub fn hidden_sales(&self) -> Result<usize, WalletError>;

    /// Whether a payment under `id` has to wait for a cell that is known to be stalled, since an earlier
    /// release may have recorded the id there.
    pub fn is_id_stalled(&self, id: &str) -> bool;

    /// How many places a stalled cell hides that may hold a page of an earlier release.
    pub fn old_gaps(&self) -> Result<usize, WalletError>;

    /// Records the owner's word that no payout hides in the gaps, nor in the transactions whose payees an
    /// earlier release has lost. It waits for as long as the network is unavailable.
    pub async fn waive_old_doubts(&self) -> Result<(), WalletError>;

    /// What the pages of earlier releases have under an invoice's name, in their order, each line once.
    /// `None` until they are imported, and while a gap may hide more of an invoice that they name.
    pub fn old_lines(&self, name: &str) -> Result<Option<Vec<OldLine>>, WalletError>;

    /// The receipt of an id that an earlier release has paid with a plan that is lost, if the network shows
    /// all its spends saved. It has no origins, and does not say who was paid.
    pub async fn find_receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError>;

    /// Returns once the payment of this id's receipt is final, as all but an earlier release's are at once.
    pub async fn make_final(&self, id: &str, receipt: &Receipt) -> Result<(), SendError>;

    /// Has the proof of our payment to `key` pass, even if an earlier release made it and nobody has collected it.
    pub async fn settle_proven(&self, key: &OneTimeKey) -> Result<(), WalletError>;
}

forward! {
    receiving:

    /// Takes a note that was handed over directly. A genesis coin is spendable at once. Any other is
    /// claimed when the wallet is online or next syncs.
    ///
    /// Keep the note until [`Wallet::archive`] or a sync has ended: only then does the seed lead to it.
    pub fn import(&self, note: &Note) -> Result<(), WalletError>;

    /// Takes a genesis coin that has no note: one made with [`thistle_money::ViewKeys::own_coin`].
    pub fn import_coin(&self, coin: Coin) -> Result<(), WalletError>;

    /// Leaves unclaimed the notes whose memo `filter` takes, as if the wallet were offline for them.
    pub fn hold_notes(&self, filter: impl Fn(&str) -> bool + 'static);

    /// Shows the held notes to the filter again, and claims those that it no longer takes.
    pub fn release_notes(&self);

    /// [`Wallet::coins`], and the locks of the transactions that paid them. A watch-only wallet credits an old
    /// key ahead of its collection, and until then that key stands for the coin.
    pub async fn holdings(&self) -> Result<(Vec<Input>, Vec<Lock>), WalletError>;

    /// How many payments this watch-only wallet has credited that no copy with the seed has logged. Their notes
    /// stay in the inboxes until one syncs.
    pub fn unlogged_payments(&self) -> Result<u64, WalletError>;

    /// The address with this index. The main one is 0, and the others come from [`Wallet::fresh_address`].
    pub fn address_at(&self, index: u32) -> Result<Option<WalletAddress>, WalletError>;

    /// Whether this copy knows it for one of the wallet's own.
    pub fn is_own_address(&self, address: WalletAddress) -> Result<bool, WalletError>;

    /// A new address, which no copy has given out and nobody can link to the wallet's others. It is logged before it is
    /// returned, so that a restore looks in its inbox.
    pub async fn fresh_address(&self) -> Result<WalletAddress, WalletError>;
}

forward! {
    dispatcher:

    /// What lets this folder's next payment begin before its keys are unlocked. Ask after [`Wallet::end_turn`].
    pub fn head_start(&self) -> Result<Option<HeadStart>, WalletError>;

    /// Has the next payment use those answers. They must be of this wallet's client.
    pub fn take_head_start(&self, started: Started);

    /// The balance as of this copy's last look at the network, less what it has paid since.
    /// [`Wallet::checked_balance`] looks again.
    pub fn balance(&self) -> LastBalance;

    /// What is spendable, with the change that is on its way back. Pending income may never come.
    pub fn funds(&self) -> Amount;

    /// Returns what is spendable and in no merge, once that is `needed` or no more change comes back. A
    /// stalled cell may hold it for good.
    pub async fn await_change(&self, needed: Amount) -> Result<Amount, WalletError>;

    /// Keeps the payment with this id from being proposed until the log has answered a reading that begins
    /// now. If an outage has just begun, the payment can then still be cancelled.
    pub fn check_before_paying(&self, id: String);
}

forward! {
    orders:

    /// The name of the id's last refusal that this copy knows of, for [`Wallet::send_after`]. `None` if
    /// there is none, or if the id can never be paid.
    pub fn last_refusal(&self, id: &str) -> Result<Option<String>, WalletError>;

    /// The same, unless it was recorded after the moment `began`. It is for a command, which may have waited for
    /// its passphrase or for the store while another command on this machine had the id refused.
    pub fn last_refusal_before(
        &self,
        id: &str,
        began: StopsHeard,
    ) -> Result<Option<String>, WalletError>;

    /// Like [`Wallet::is_paid`], for a caller that follows `refusal` and may ask for the id again. That
    /// moves on to the caller's own refusal, unless somebody else's has come between.
    pub async fn is_paid_after(
        &self,
        id: &str,
        refusal: &mut Option<String>,
    ) -> Result<bool, WalletError>;

    /// Stops the payment with this id on every copy, and says whether it had paid. The id is
    /// [closed](Wallet::close_id), unless it is derived from a payment request, a payout or a ticket:
    /// such an id is [refused](Wallet::is_paid).
    pub async fn cancel(&self, id: String) -> Result<bool, WalletError>;

    /// Like [`Wallet::send_after`], for an id that a user has chosen. If that only looks like a derived
    /// one, a cancel has left it open and passes for any other refusal. So it follows none. It does not
    /// close the id either, which a request or a payout may need.
    pub async fn send_chosen(
        &self,
        payment: Payment,
        asking: impl Into<Asking>,
    ) -> Result<Receipt, SendError>;

    /// The [last refusal](Wallet::last_refusal), unless [`Wallet::send_chosen`] would not follow it for
    /// the order that it ended.
    pub fn refusal_to_follow(&self, id: &str) -> Result<Option<String>, WalletError>;

    /// Whether any copy of the wallet has paid this id. "No" is a refusal: it ends the id's orders on
    /// every copy, and only a request that follows it can pay the id.
    ///
    /// It waits for as long as the network is unavailable, and goes on after a restart.
    pub async fn is_paid(&self, id: String) -> Result<bool, WalletError>;

    /// Like [`Wallet::is_paid`], but after a "no" the id never pays, whoever asks for it.
    pub async fn close_id(&self, id: String) -> Result<bool, WalletError>;

    /// Stores the refusal of [`Wallet::is_paid`], and leaves it to be decided. A request for the id waits for that.
    pub fn begin_refusal(&self, id: String) -> Result<(), WalletError>;

    /// Gives a payment that the log has under this id, from any copy, some time to end.
    pub async fn finish_payment(&self, id: &str) -> Result<(), WalletError>;

    /// Pays, and returns once the spends are saved and the recipients told. Any number of calls may run at once.
    ///
    /// It keeps trying for as long as the network is unavailable, and dropping the future does not
    /// cancel the payment. An order with an id is on disk before it can be paid, goes on after a
    /// restart, and is joined by a repeat. See [`SendError::is_refusal`] for what an error promises.
    /// A call that finds its id in use by another order or a cancel waits for that to end, and until then
    /// nothing of it [goes on](Wallet::goes_on_with) without its caller.
    ///
    /// The call follows the id's refusals that this copy has recorded by now. A request that may have
    /// been on its way for some time belongs in [`Wallet::send_after`].
    pub async fn send(&self, payment: Payment) -> Result<Receipt, SendError>;

    /// Like [`Wallet::send`], for a request that follows the [named](Wallet::last_refusal) refusal of its
    /// id, or none. If the id has had a later one, the request is [withdrawn](SendError::Withdrawn).
    pub async fn send_after(
        &self,
        payment: Payment,
        refusal: Option<String>,
    ) -> Result<Receipt, SendError>;

    /// Whether this copy has stored the request that [`Wallet::send_after`] was given, or has paid it.
    /// A caller that stops waiting may say that its payment goes on only if so.
    pub fn goes_on_with(&self, payment: &Payment, refusal: Option<&str>) -> Result<bool, SendError>;

    /// The receipt of the payment with this id, if this copy knows that it was paid.
    pub fn receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError>;

    /// What this copy knows of an id, without asking the network.
    pub fn order(&self, id: &str) -> Result<OrderState, WalletError>;

    /// The orders that have an id and that this copy is to finish, oldest first. Those include any that it
    /// has found unfinished in the log.
    pub fn orders(&self) -> Result<Vec<OpenOrder>, WalletError>;

    /// The payments under way that have no id. Their ids are empty.
    pub fn unnamed_orders(&self) -> Result<Vec<OpenOrder>, WalletError>;

    /// This copy's last refused orders, newest first, but for ids that have been ordered or paid since.
    pub fn refused_orders(&self) -> Result<Vec<RefusedOrder>, WalletError>;

    /// The id that release 0.3.0 minted for these payees and amounts, if it has not been released. It is
    /// empty for such a payment with [no id](Wallet::unnamed_orders) that was under way when the store opened.
    pub fn minted_id(&self, payment: &Payment) -> Result<Option<String>, SendError>;

    /// Forgets the [`Wallet::minted_id`], whose caller now knows the outcome.
    pub fn release_id(&self, payment: &Payment) -> Result<(), SendError>;

    /// Has the orders that an earlier run left wait for `pause`, so that a cancel can still come first. One
    /// that is asked for again goes on at once. Call this before the wallet pays, syncs or goes online.
    pub fn hold_orders(&self, pause: Duration);

    /// What the log has the id pay, if that [was the whole balance](Wallet::was_whole_balance).
    pub fn swept_by(&self, id: &str) -> Result<Option<Amount>, WalletError>;

    /// Whether this amount, which the id pays or has paid, counts as all. It does unless it is known to have
    /// been given: the history cannot tell what a sweep saw.
    pub fn was_whole_balance(&self, id: &str, amount: Amount) -> Result<bool, WalletError>;

    /// The twins that this copy knows to wait, and the sent ones that [`since`](Seen::since) does not cover.
    pub fn twins(
        &self,
        recipient: &Recipient,
        since: Option<OneTimeKey>,
    ) -> Result<Twins, WalletError>;

    /// Reads the log, so that [`Wallet::twins`] has what other copies had decided by the call.
    pub async fn learn_of_twins(&self) -> Result<(), WalletError>;

    /// The id under which a payment request is paid once: its [own](PaymentUri::payment_id), unless that has made
    /// a payment which the request names as `counted`. With any of those it asks the network, and waits for it.
    pub async fn request_id(&self, request: &PaymentUri, counted: &Counted) -> Result<Option<String>, WalletError>;

    /// That of the request which [`Wallet::send_after`] would make.
    pub fn fingerprint(
        &self,
        payment: &Payment,
        refusal: Option<&str>,
    ) -> Result<Fingerprint, SendError>;

    /// Whether the log shows that this request for the id has not paid, and never can. That holds however
    /// old the store is.
    pub fn is_ruled_out(&self, id: &str, request: Fingerprint) -> Result<bool, WalletError>;

    /// Whether the log has the id paid by a transaction that this store does not know to be its own.
    pub fn is_taken_elsewhere(&self, id: &str) -> Result<bool, WalletError>;

    /// What has become of the id. It fails with [`WalletError::Unavailable`] if only the log could say, and does
    /// not within `patience`, and with [`SendError::RequestPaid`] for a request's id if another has paid its terms.
    pub async fn outcome(&self, id: &str, patience: Duration) -> Result<Outcome, SendError>;

    /// Like [`Wallet::receipt`], but also for a payment that is final and whose recipients have yet to be told.
    pub fn sent_receipt(&self, id: &str) -> Result<Option<Receipt>, WalletError>;

    /// Reads the log, as a watch-only wallet can too, and waits for as long as the network is unavailable. Unlike
    /// [`Wallet::is_paid`], it stops nothing and wakes nothing. [`Wallet::order`] then knows what it has found.
    pub async fn look_at_id(&self, id: &str) -> Result<Look, WalletError>;

    /// Spends now the round trip that a payment with this id might begin with. It pays, promises and
    /// refuses nothing, and may be dropped at any time.
    ///
    /// False if there is nothing to gain, since the id has been paid, closed or ordered.
    pub async fn prepare_id(&self, id: &str) -> Result<bool, SendError>;
}

forward! {
    watching:

    /// Whether this copy's last search left nothing open, and nothing has cast doubt on it. That says nothing of
    /// later payments, or of the [amounts](Wallet::balance).
    pub fn was_up_to_date(&self) -> bool;

    /// Whether the look or sync that has just given this balance has found all that any could. A stalled cell and a
    /// cheat's note may hide more for good.
    pub fn is_all_in_reach(&self, balance: Balance) -> bool;

    /// Whether nothing but cheats' undecided notes keeps this copy from being up to date. They may do so for good.
    pub fn lacks_only_undecided_notes(&self) -> bool;

    /// The balance, which is `complete` only if the network has confirmed it since this call began.
    ///
    /// An online wallet learns what it has missed. Any other only looks, and leaves the rest to a sync.
    /// With thousands of coins or waiting notes, it takes up to 4 times the `patience` while answers keep coming.
    pub async fn checked_balance(&self, patience: Duration) -> Balance;

    /// The same, in a time that does not grow with the coins. Above 256 of them an online wallet asks after none, and
    /// [says](Balance::coins_checked_unix_ms) when it last did. It keeps asking in the background, after 256 a second.
    pub async fn recent_balance(&self, patience: Duration) -> Balance;

    /// A brief `patience`, stretched for a link on which no look would fit into it.
    pub fn on_this_link(&self, patience: Duration) -> Duration;

    /// Closes the day of `last_ms` in the log, if that has ended and this copy is up to date. `None` says that the history
    /// has all entries up to that time: every copy will have the same, with the same dates, for good.
    pub async fn close_period(&self, last_ms: u64, patience: Duration) -> Result<Option<Incomplete>, WalletError>;

    /// Whether this copy has every payment to the wallet, and all that its copies have paid. It asks after no coin.
    pub async fn has_caught_up(&self, patience: Duration) -> bool;

    /// Whether the history holds every incoming payment, and the network can be reached now.
    pub async fn has_all_receipts(&self, patience: Duration) -> bool;

    /// The same for the payments with one memo. An online wallet waits for no note that is known to have
    /// another.
    pub async fn has_receipts_with(&self, memo: &str, patience: Duration) -> bool;

    /// From now on the wallet claims notes as they arrive, keeps coins ready, merges dust, logs, and
    /// learns the network's zones.
    pub fn go_online(&self);

    /// [Goes online](Self::go_online) as a server, which others wait for. It is ready for anything from the start, and
    /// logs the end of each payment at once. That takes more messages.
    pub fn serve(&self);

    /// Stops watching. Claims and payments that have begun are finished. What is left to log waits for the
    /// next record, or for [`Wallet::archive`].
    pub fn go_offline(&self);

    /// Waits until an online wallet can pay and be paid with no preparation left to do.
    pub async fn ready(&self);

    /// Claims what is in the inboxes, finishes interrupted payments, learns what other copies have
    /// done, merges its coins down to 192, logs all that, and asks after every coin. What is out of reach does not stop the rest.
    pub async fn sync(&self) -> Result<SyncReport, WalletError>;

    /// A [sync](Wallet::sync) that wakes no order and waits for none, for a request that may yet be refused.
    /// It finishes only the payments that the log has decided, and checks no balance.
    pub async fn refresh(&self) -> Result<SyncReport, WalletError>;
}

forward! {
    payouts:

    /// [Cancels](Wallet::cancel) the id, and holds the payout that has it for a name until a later run
    /// opens that. It goes on without its caller, and after a restart.
    pub async fn cancel_by_name(&self, name: &str) -> Result<Cancelled, WalletError>;

    /// Whether this copy has a [cancel of the name](Wallet::cancel_by_name) that the log lacks.
    pub fn is_cancelling_name(&self, name: &str) -> Result<bool, WalletError>;

    /// The batches under way that a logged cancel of this name came too late for.
    pub fn committed_batches(&self, name: &str) -> Result<Vec<OpenOrder>, WalletError>;

    /// Has `observer` told the name and the nonce of each such cancel as it is stored, and the name alone as it ends.
    /// It must not call the wallet. What it records outlives the store, for [`Wallet::recall_cancel`].
    pub fn observe_cancels(&self, observer: impl Fn(&str, Option<[u8; 16]>) + 'static);

    /// Stores a cancel that the observer has recorded, unless the store still has it or has seen it end. It goes
    /// on as after a restart. Releases up to 0.5.0 recorded no nonce.
    pub fn recall_cancel(&self, name: &str, nonce: Option<[u8; 16]>) -> Result<(), WalletError>;

    /// What an earlier release may have booked or paid under the id, and [`Wallet::end_payout`] has therefore
    /// neither dropped nor counted.
    pub async fn missed_by_end(&self, id: &str) -> Result<Option<Cancelled>, WalletError>;

    /// Drops the payout's unpaid rows for good. If there is none with this id, it makes an empty one, which no
    /// file matches. [Cancel](Wallet::cancel_by_name) it first, since this does not go on after a restart.
    pub async fn end_payout(&self, id: &str) -> Result<Ended, PayoutError>;

    /// A plan for a signer, as of this desk's last sync. The payment must have an id.
    pub fn plan_payment(&self, payment: &Payment, asking: &Asking) -> Result<Unsigned, PlanningError>;

    /// A plan that pays nobody, and frees the coins that a stalled cell has paid. Like any other, it has yet to be given its [errands](Wallet::errands).
    pub async fn plan_upkeep(&self) -> Result<Unsigned, WalletError>;

    /// All payouts, oldest first.
    pub fn payouts(&self) -> Result<Vec<Overview>, WalletError>;

    /// The payout with this id.
    pub fn payout(&self, id: &str) -> Result<Option<Overview>, WalletError>;

    /// Whether this is the id of a batch, and its payout has come as far as that batch's version.
    pub fn is_batch_booked(&self, id: &str) -> Result<bool, WalletError>;

    /// Whether this is the id of a batch that no later intent can pay.
    pub fn is_batch_stopped(&self, id: &str) -> Result<bool, WalletError>;

    /// Whether this is the id of a batch, and the log may yet take this copy's intent for some of its items.
    pub fn is_batch_proposed(&self, id: &str) -> bool;

    /// How much of the batch with this id is committed or paid, under any ids. A run that skips some of its
    /// items pays the others in smaller batches.
    pub fn taken_of_batch(&self, id: &str) -> Result<Amount, WalletError>;

    /// How many batches of the payout with this id have been decided, and how many it has with its unpaid rows.
    pub fn paid_batches(&self, id: &str) -> Result<(usize, usize), WalletError>;

    /// The payouts that are open, and have rows left to pay.
    pub fn unstopped_payouts(&self) -> Result<Vec<Name>, WalletError>;

    /// The id of the payout that each payment's id belongs to.
    pub fn payout_names(&self) -> Result<HashMap<String, String>, WalletError>;

    /// Asks whether an earlier release has paid the batches that it booked. Until some copy has had the
    /// answer, their rows count as committed. False if a stalled cell or an outage hides any.
    pub async fn ask_after_old_payouts(&self) -> Result<bool, WalletError>;
}

forward! {
    sweeps:

    /// What a payment of all takes, as of this copy's last look: what is spendable, and promised to nobody.
    pub fn free_funds(&self, leaving: Leaving) -> Result<Amount, WalletError>;

    /// The id and the amount of the sweep that is due, to be asked for [as all](Asking::is_all). It first reads the
    /// log and the list of stalls, and has a sweep that still waits refused. It waits for as long as the network is unavailable.
    pub async fn next_sweep(&self, sweep: Sweep) -> Result<Option<(String, Amount)>, WalletError>;
}

forward! {
    trips:

    /// Logs transactions that were signed elsewhere, all or none, and begins to send them. Each plan comes with the
    /// signatures of its inputs, and after the plans whose change it spends. A single payment must meet the `conditions`.
    ///
    /// It may be repeated at any copy, and waits for as long as the network is unavailable. Dropping the future may
    /// leave them logged.
    pub async fn submit(&self, signed: Vec<(Plan, Vec<Signature>)>, conditions: &Conditions) -> Result<Submitted, SubmitError>;

    /// Finishes these transactions of the log, and returns once all have ended. False if any is burnt.
    pub async fn await_transactions(&self, transactions: &[TxId]) -> Result<bool, WalletError>;

    /// What a desk would have the signer sign beside its payments. It [refreshes](Wallet::refresh) first. A wallet
    /// that takes no desks has none.
    pub async fn errands(&self) -> Result<Errands, WalletError>;

    /// Collects the old coins, and clears the notes, that the signer has signed for. It may be repeated at any desk.
    pub async fn run_errands(&self, signed: &SignedErrands) -> Result<(), WalletError>;
}

forward! {
    rescue:

    /// Moves every coin that it safely can to the wallet at `to`, if two of this one's homes are stalled. **The caller
    /// vouches that no other copy with the seed runs, or ever will.** One that does may burn coins.
    ///
    /// Payments that are known to be decided are finished first, and other orders are never paid. From then on this
    /// store [can do nothing else](WalletError::Rescued). The call may be cut short and repeated at any time, and at
    /// another store if `to` is the same.
    pub async fn rescue(&self, to: WalletAddress) -> Result<RescueReport, RescueError>;

    /// The same, with a choice about the coins that might burn.
    pub async fn rescue_with(&self, to: WalletAddress, risk: Risk) -> Result<RescueReport, RescueError>;

    /// A [rescue](Self::rescue) for a wallet whose desk's key was stolen. It needs a store that has not read the log since
    /// that [took desks](Self::takes_desks), and the `notes` that are in no inbox: those of genesis, and the cleared ones.
    pub async fn rescue_from_thief(&self, to: WalletAddress, notes: &[Note], risk: Risk) -> Result<RescueReport, RescueError>;

    /// Fails if that would not begin. It changes nothing.
    pub fn check_rescue_from_thief(&self, to: WalletAddress) -> Result<(), RescueError>;

    /// Whether two homes are listed as stalled, so that the wallet can neither sync nor pay, and no rescue has begun.
    pub fn needs_rescue(&self) -> bool;

    /// Fails if a [rescue](Self::rescue) would not begin. It changes nothing.
    pub async fn check_rescue(&self, to: WalletAddress) -> Result<(), RescueError>;
}

impl Wallet {
    /// The result of `work`, or `None` once the id [is stalled](Wallet::is_id_stalled). It is begun even
    /// then, so a cancel is stored. Users are told of this, so an old list is renewed first.
    pub async fn unless_id_stalled<T>(&self, id: &str, work: impl Future<Output = T>) -> Option<T> {
        self.0.old.unless_id_stalled(id, work).await
    }
}

impl<'a> Payout<'a> {
    /// With no `rows` it is the payout as the log has it. The run opens only a payout that this copy knew to
    /// be held at `began`.
    pub fn new(
        wallet: &Wallet,
        rows: Option<&'a [Row]>,
        id: Option<&str>,
        began: StopsHeard,
    ) -> Result<Self, PayoutError> {
        Self::of(&wallet.0.payouts, rows, id, began)
    }
}
