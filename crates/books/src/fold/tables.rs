//! Every table of a wallet's store. A number keeps its meaning for good.
//!
//! The *logged* tables decide whether a record counts. They are visible in `fold` alone, so nothing else can write them.

use thistle_store::Table;

// This copy's own.

/// The format, the `Totals`, and other single values.
pub(crate) const HEAD: Table = Table(0);
/// Key to state, for every coin ever owned.
pub(crate) const COINS: Table = Table(1);
/// Unspent coins, by amount, ascending.
pub(crate) const SMALLEST: Table = Table(2);
/// Unspent coins, by amount, descending, since a store scans one way.
pub(crate) const LARGEST: Table = Table(3);
/// Coins that an earlier release may have spent.
pub(crate) const UNCHECKED: Table = Table(4);
/// Id to `Fate`, for transactions that are saved or burnt.
pub(crate) const FATES: Table = Table(7);
/// Sequence to posting.
pub(crate) const HISTORY: Table = Table(8);
/// Direction and key to sequence.
pub(crate) const POSTED: Table = Table(9);
/// Idempotency key to order digest and receipt.
pub(crate) const RECEIPTS: Table = Table(10);
/// Id to claim, for notes that are neither credited nor junk.
pub(crate) const PARKED: Table = Table(12);
/// Key to amount, for payments that are made, and bring no coin yet.
pub(crate) const UNSETTLED: Table = Table(14);
/// Idempotency key to `Placed`, for orders under way.
pub(crate) const ORDERS: Table = Table(15);
/// The ids of the orders under way that end with the run that took them.
pub(crate) const ATTENDED: Table = Table(187);
/// Idempotency key to why it was last refused, and the life that this began.
pub(crate) const REFUSED: Table = Table(16);
/// A claim's id to when it was first found unpaid, or was logged if that was much later.
pub(crate) const PARKED_SINCE: Table = Table(20);
/// The stalled cells as last heard.
pub(crate) const STALLS: Table = Table(25);
/// Number to itself, for addresses beyond the counted ones, which earlier releases gave out beside a stall.
pub(crate) const PLACED_ADDRESSES: Table = Table(27);
/// Name to attachment.
pub(crate) const ATTACHMENTS: Table = Table(30);
/// Idempotency key to itself and how it is to be stopped, for cancels that have no verdict yet.
pub(crate) const CANCELS: Table = Table(50);
/// Idempotency key to `Unpaid`, for the last orders that were refused.
pub(crate) const UNPAID: Table = Table(51);
/// Idempotency key to the `StopsHeard` with which its row in `REFUSED` was written.
pub(crate) const REFUSED_AT: Table = Table(52);
/// Name to `NameCancel`, for cancels that have yet to end.
pub(crate) const NAME_CANCELS: Table = Table(54);
/// The ids of parked claims whose last answer was that a stalled cell hides whether they are final.
pub(crate) const HIDDEN_CLAIMS: Table = Table(63);
/// Transaction to its plan and whether an earlier release made it, until it has ended.
pub(crate) const OPEN: Table = Table(75);
/// Serial to chore.
pub(crate) const CHORES: Table = Table(77);
/// Serial to `Row`.
pub(crate) const TRADE: Table = Table(79);
/// Transactions that have ended here, and whose end the fold has not had.
pub(crate) const UNLOGGED_ENDS: Table = Table(88);
/// A note's id to its letter, until some copy has posted it.
pub(crate) const LETTERS: Table = Table(92);
/// The ids of the notes that have been posted.
pub(crate) const POSTED_LETTERS: Table = Table(93);
/// A paid key to its note.
pub(crate) const KEPT: Table = Table(100);
/// The ids of parked claims that this store has found contested.
pub(crate) const CONTESTED: Table = Table(101);
/// The ids of the requests that other ids have paid, as far as the history is `INDEXED`.
pub(crate) const PAID_REQUESTS: Table = Table(110);
/// An open transaction to which of its lines are told, once anybody has asked.
pub(crate) const TOLD: Table = Table(111);
/// The transactions of earlier releases that this copy has seen to be final.
pub(crate) const FINAL: Table = Table(112);
/// Id to the remark of its intent, or until it has one, of this copy's order.
pub(crate) const REMARKS: Table = Table(113);
/// The transactions with ids that this store has proposed, and that count.
pub(crate) const OWN_INTENTS: Table = Table(116);
/// A sweep's id to itself and its amount.
pub(crate) const SWEEPS: Table = Table(170);
/// The hash of a sent payment's terms, and its sequence, as far as the history is indexed.
pub(crate) const SENT_BY_TERMS: Table = Table(178);
/// A transaction to the `Span` of the log in which it was under way.
pub(crate) const SPANS: Table = Table(183);
/// A transaction to how a rescue has `Met` it.
pub(crate) const SALVAGED: Table = Table(179);
/// A request's id to what its last order here named as counted.
pub(crate) const COUNTED: Table = Table(171);
/// Id to what its author had `Seen`, for orders under way that are to be paid beside no other twin.
pub(crate) const SEEN: Table = Table(177);
/// An open transaction that was signed elsewhere to its `Presigned`.
pub(crate) const PRESIGNED: Table = Table(190);
/// An invoice's name to the place and value of the log's terms, where a watch-only copy shows its own.
pub(crate) const OVERRULED: Table = Table(216);

// Logged.

/// The keys of coins that no further intent may name.
pub(super) const USED_COINS: Table = Table(70);
/// Id to `IdState`.
pub(super) const IDS: Table = Table(71);
/// Transactions that have ended burnt.
pub(super) const BURNS: Table = Table(72);
/// The keys of incoming payments.
pub(super) const INCOMES: Table = Table(73);
/// An address's number to the nonce of the record that gave it out.
pub(super) const ADDRESSES: Table = Table(74);
/// The names that the log has given values.
pub(super) const LOGGED_NAMES: Table = Table(78);
/// One value: how many changes a booking must have seen.
pub(super) const REGISTER_VERSION: Table = Table(80);
/// `Date` to `Booking`.
pub(super) const BOOKINGS: Table = Table(81);
/// A booked id to where it is `Filed`.
pub(super) const BOOKED_IDS: Table = Table(82);
/// An `--id`, or any id that was cancelled by name, to its `Standing`.
pub(super) const OLD_NAMES: Table = Table(83);
/// The ids that a takeover has closed.
pub(super) const TAKEN_OVER: Table = Table(84);
/// A batch's id to `Unbooked`, if it paid with no booking.
pub(super) const UNBOOKED: Table = Table(85);
/// A paid id to `Knowledge`. This copy writes it ahead of the log, so no entry's count depends on it.
pub(super) const KNOWLEDGE: Table = Table(86);
/// The nonces of the cancels that have counted.
pub(super) const CANCELS_DONE: Table = Table(87);
/// The hash of a name, a place and a position there, to the line.
pub(super) const LINES: Table = Table(90);
/// A hidden place to its summary.
pub(super) const SUMMARIES: Table = Table(91);
/// The ids of which the log says that no earlier release has paid them.
pub(super) const UNPAID_IDS: Table = Table(94);
/// An old transaction to what the log has of it.
pub(super) const KNOWN: Table = Table(95);
/// Those that paid somebody, of whom the log has nothing.
pub(super) const LOST_PLANS: Table = Table(96);
/// The outputs whose payees the log has without a plan.
pub(super) const RECALLED: Table = Table(97);
/// The coins of which the log says that no earlier release has used them.
pub(super) const FREE_COINS: Table = Table(98);
/// The paid keys that the log has as unsold.
pub(super) const UNSOLD: Table = Table(99);
/// Idempotency key to the last reason that the log has for refusing it, and the life that this began.
pub(super) const LOGGED_REASONS: Table = Table(115);
/// Of release 0.6.0: a batch's id to the length of the history when its intent was folded.
pub(super) const DECIDED_AFTER: Table = Table(131);
/// `Key` to `Standing`.
pub(super) const PAYOUTS: Table = Table(140);
/// The numbers of a payout and of an item to that `Item`.
pub(super) const ITEMS: Table = Table(141);
/// The keys of `ITEMS`, each after its payee.
pub(super) const BY_PAYEE: Table = Table(142);
/// A payout's number and a batch's id to the items that it has taken.
pub(super) const BATCHES: Table = Table(143);
/// A transaction that has not ended to the payout and the id of each of its batches.
pub(super) const TAKERS: Table = Table(144);
/// A request's id to how many unpaid items have it.
pub(super) const RESERVED: Table = Table(145);
/// A request's id to the place of the last single payment that may be for it.
pub(super) const REQUESTS_SENT: Table = Table(146);
/// A transaction with single payments to its place.
pub(super) const SINGLES: Table = Table(147);
/// A `RowsHash` to the `Terms` of its rows.
pub(super) const ROWS: Table = Table(148);
/// A payee's keys to its number, and back.
pub(super) const PAYEE_NUMBERS: Table = Table(149);
pub(super) const PAYEES: Table = Table(150);
/// The complement of each payout's number, so that the highest comes first, to that number.
pub(super) const NUMBERS: Table = Table(151);
/// `Key` to the last version at which the payout had never been opened. No entry's count depends on it.
pub(super) const UNOPENED: Table = Table(157);
/// A stopped name to the length of this copy's history when it was cancelled. Earlier releases kept none.
pub(super) const CANCELLED_AFTER: Table = Table(158);
/// A booked id to `Adopted`.
pub(super) const ADOPTED: Table = Table(159);
/// A transaction that spends change of its own trip, and has not ended, to its parents and its coins' keys.
pub(super) const CHILDREN: Table = Table(191);
/// A transaction to how it is `Dated`, if not by its plan. No entry's count depends on it.
pub(super) const DATES: Table = Table(215);

// Left by releases up to 0.5.0. Table 76 may have junk.

/// Entropy to intent, as earlier releases left it.
pub(crate) const DRAFTS: Table = Table(5);
/// Transaction to `Signing`, for those that were decided and not saved.
pub(crate) const SIGNING: Table = Table(6);
/// Serial to `OldChore`.
pub(crate) const OLD_CHORES: Table = Table(11);
/// Note id to letter.
pub(crate) const OUTBOX: Table = Table(13);
/// A digest of payees and amounts to the id that release 0.3.0 minted for them, while its caller does not know the outcome.
pub(crate) const MINTED: Table = Table(17);
/// Number to itself and a date, for pages with unpaid notes.
pub(crate) const WAITING_PAGES: Table = Table(21);
/// Number to itself and whether it is closed, for places that were passed over.
pub(crate) const PASSED_PLACES: Table = Table(26);
/// Place to page, as earlier releases kept the register of payouts.
pub(crate) const REGISTER: Table = Table(41);
/// Idempotency key to the units that its caller gave to release 0.5.0, in place of `all`.
pub(crate) const GIVEN_AMOUNTS: Table = Table(60);
/// What an upgrade from 0.4.0 empties: those that nothing reads any more, and the ones that ordered invoices, dated refusals or guarded slots.
pub(crate) const OBSOLETE: [u8; 16] =
    [6, 11, 13, 21, 26, 31, 32, 33, 34, 35, 36, 37, 38, 45, 52, 53];
