//! Pins the encoding of every message, and the network file. Items are stored in this encoding too.

use thistle_crypto::{Hash, SecretKey, Signature};
use thistle_money::{
    Amount, Effect, GenesisTree, Hint, Lock, NOTE_BYTES, Note, OneTimeKey, Output, Signed, Spend,
    SpendError, Transaction, TxId,
};
use thistle_overlay::{Cell, Peer, Position, Prefix, Quorum, Roster, Stage};
use thistle_protocol::handover::{self, Ask, Claim, Farewell, Report};
use thistle_protocol::inbox::{Clearance, Countersignature, NoteId, Pass};
use thistle_protocol::limits::MAX_MESSAGE_BYTES;
use thistle_protocol::replication::{self, Answer, Chunk, Cursor, Entry, Item, Key, Kind, Query};
use thistle_protocol::slot::{Ballot, Promise, Proposal, Slot};
use thistle_protocol::stalls;
use thistle_protocol::stream::Step;
use thistle_protocol::*;
use thistle_ticket::escrow::{Escrow, Shares, Stamp};
use thistle_ticket::{DrawReply, DrawRequest, Plea};

fn secret(index: u8) -> SecretKey {
    SecretKey::from_seed(&[index; 32])
}

struct Samples {
    network: Network,
    roster: Roster,
    spend: Box<Spend>,
    record: Record,
    slot: Slot,
    note: Box<Note>,
    clearance: Clearance,
    acknowledgement: Acknowledgement,
}

impl Samples {
    fn new() -> Self {
        let peer = |index| Peer {
            key: secret(index).public(),
            address: ([127, 0, 0, index], 7000).into(),
        };
        let peers: Vec<Peer> = (1..=4).map(peer).collect();
        let (quorum, founders) = (Quorum::new(1).unwrap(), Rules::seat_founders(&peers));
        let rules = Rules::new(quorum, Amount(5), &founders);
        let output = |index| Output { key: OneTimeKey(secret(index).public()), amount: Amount(9) };
        let tree = GenesisTree::new(rules.charter(), vec![output(10)]).unwrap();
        let network = Network::new(tree.genesis(), rules, peers).unwrap();
        let (id, roster) = (network.id(), Roster::new(quorum, founders));

        let (input, origin) = tree.output(0).unwrap();
        let transaction =
            Transaction { inputs: vec![input], effect: Effect::Pay(vec![output(11)]) };
        let spend = Box::new(transaction.assemble(id).unwrap().spend(&secret(10), origin).unwrap());
        let (tx, address) = (spend.signed().unwrap().tx, spend.address());
        let rival = Some(Signed::new(id, TxId(Hash([7; 32])), &secret(10)));
        let ballot = |round| Ballot { generation: 1, round, nonce: 3 };
        let note = Box::new(Note([1; NOTE_BYTES]));
        let statement = Statement { address, tx, group: roster.group(position_of(&address)).id() };
        let statements = [statement, Statement { tx: TxId(Hash([7; 32])), ..statement }];
        Self {
            record: Record { tx, held: Held::Saved(spend.compact()), rival },
            slot: Slot {
                owner: secret(10).public(),
                promised: Some(Promise::new(id, &secret(10), ballot(2))),
                accepted: Some(Proposal::new(id, &secret(10), ballot(1), vec![4, 5])),
            },
            clearance: Clearance::new(id, &secret(12), vec![NoteId::of(&note)]),
            acknowledgement: Acknowledgement::sign_all(id, &secret(1), Stage::FOUNDER, &statements)
                .remove(0),
            network,
            roster,
            spend,
            note,
        }
    }

    fn short(&self) -> ShortCertificate {
        let Acknowledgement { statement, path, signature, .. } = self.acknowledgement.clone();
        let signatures = vec![ShortAcknowledgement { member: 2, path, signature }];
        ShortCertificate { group: statement.group, signatures }
    }

    fn settles(&self) -> (Vec<Request>, Vec<Reply>) {
        let lock = Lock { key: self.spend.key, tx: self.record.tx };
        let hint = Box::new(Hint { ephemeral: self.slot.owner, sealed: [5; 48] });
        let statements = [(self.acknowledgement.statement, true)];
        let mut vouch = Acknowledgement::sign_with_vouches(
            self.network.id(),
            &secret(1),
            Stage::FOUNDER,
            &statements,
        );
        let burnt = Stance::Burnt(Box::new(self.record.burn_proof().unwrap()));
        let held = Held::AfterSettles(self.spend.compact(), ShortId::of(lock.tx));
        let requests = vec![
            Request::Settle { lock, vouches: Some(self.short()) },
            Request::AwaitSettle(lock.address()),
            Request::Hint { inbox: lock.address(), hint: hint.clone(), nonce: 6 },
            Request::RosterSum,
        ];
        let replies = vec![
            Reply::Settle {
                settle: Stance::Denies,
                parent: Stance::Speaks(vouch.remove(0).into()),
            },
            Reply::Settle { settle: Stance::Abstains, parent: burnt },
            Reply::Hint(hint),
            Reply::RosterSum(9),
            Reply::Record(Some(Box::new(Record::of_settle(lock)))),
            Reply::Record(Some(Box::new(Record { held, ..self.record.clone() }))),
        ];
        (requests, replies)
    }

    fn requests(&self) -> Vec<Request> {
        let Self { spend, slot, acknowledgement, .. } = self;
        let (address, owner, nonce) = (spend.address(), slot.owner, 6);
        let countersignature =
            Countersignature::new(self.network.id(), &secret(14), &self.clearance);
        let pass = Pass::new(self.network.id(), &secret(12), &secret(13).public());
        vec![
            Request::Locate(address),
            Request::Write {
                spend: spend.clone(),
                parents: vec![None, Some(self.short())],
                has_settle: true,
            },
            Request::ReadSpend(address, ShortId::of(acknowledgement.statement.tx)),
            Request::Burn(Box::new(self.record.burn_proof().unwrap())),
            Request::Read(address),
            Request::Check(address),
            Request::Prepare { owner, promise: slot.promised.unwrap(), nonce },
            Request::Accept { owner, proposal: Box::new(slot.accepted.clone().unwrap()), nonce },
            Request::Peek(owner),
            Request::Post { inbox: address, note: self.note.clone(), nonce },
            Request::List { pass, after: Some(NoteId([2; 16])), watch: true },
            Request::Take { pass, ids: vec![NoteId([2; 16])] },
            Request::Clear(Box::new(self.clearance.clone()), Some(Box::new(countersignature))),
            Request::Payout,
            Request::Draw(Box::new(DrawRequest::Deal { key: owner })),
            Request::Spends(vec![spend.key]),
            Request::Scan {
                prefix: Prefix::of(Position(u64::MAX), 3),
                after: Some(address),
                is_brief: true,
            },
            Request::Accuse(Box::new([acknowledgement.clone(), acknowledgement.clone()])),
            Request::Show { key: spend.key, signed: self.record.signed().unwrap() },
        ]
    }

    fn replies(&self) -> Vec<Reply> {
        let Self { record, spend, .. } = self;
        let holding =
            |held| Reply::Record(Some(Box::new(Record { tx: record.tx, held, rival: None })));
        let scanned = Scanned {
            key: spend.key,
            settles: Some(record.tx),
            mark: Mark::Passed(Some(ShortId::of(record.tx))),
            is_burnt: false,
            digest: Some(Scanned::digest_of(&spend.compact())),
        };
        let refusals = [
            Refusal::Invalid(SpendError::WrongNetwork),
            Refusal::ParentBurnt,
            Refusal::Toll { work: 9 },
            Refusal::NotSealed,
        ];
        let states = [
            SpendState::Absent,
            SpendState::Pending,
            SpendState::Marked(record.tx),
            record.state(),
        ];
        let others = [
            Reply::Zone(Box::new(self.roster.zone(Position(0)))),
            Reply::Acknowledged(Box::new(self.acknowledgement.clone())),
            holding(Held::Marked(spend.compact(), Some(ShortId::of(record.tx)))),
            Reply::Burnt(Box::new(record.burn_proof().unwrap())),
            Reply::Done,
            holding(Held::Whole(spend.clone())),
            holding(Held::Bare(spend.compact())),
            Reply::Slot { slot: Box::new(self.slot.clone()), spent: record.rival },
            Reply::NoteIds { ids: vec![NoteId([2; 16])], more: true, notes: vec![] },
            Reply::Notes(Vec::new()),
            Reply::Payout(None),
            Reply::Draw(Box::new(DrawReply::Approved(vec![true], Default::default()))),
            Reply::Spends(vec![spend.compact()]),
            Reply::Scanned {
                records: vec![scanned],
                resume_after: Some(spend.address()),
                sealed_in: Some(Hash([7; 32])),
            },
        ];
        others
            .into_iter()
            .chain(refusals.map(Reply::Refused))
            .chain(states.map(Reply::State))
            .collect()
    }

    fn replication(&self) -> Vec<replication::Message> {
        let (address, id) = (self.spend.address(), NoteId([2; 16]));
        let (cursor, cell) = (Cursor { log: 8, entries: 9 }, Cell::new(5 << 61, 1 << 61));
        let items = [
            Item::Spend(self.record.clone()),
            Item::Slot(self.slot.clone()),
            Item::Note(self.note.clone()),
            Item::Clearance(self.clearance.clone()),
        ];
        let keys = [Kind::Spend, Kind::Slot, Kind::Note(id), Kind::Clearance(id)]
            .map(|kind| Key { address, kind });
        let entries: Vec<_> = keys
            .iter()
            .zip(&items)
            .map(|(key, item)| Entry { key: *key, version: item.version() })
            .collect();
        let chunk = Chunk { cell, after: Some(keys[0]), through: None, digest: Hash([4; 32]) };
        let queries = [
            Query::Tail {
                after: Some(cursor),
                cells: vec![cell],
                is_urgent: true,
                wants_feed: false,
            },
            Query::Range { cell, after: Some(keys[0]), until: None, digest: Hash([3; 32]) },
            Query::Fetch(keys.to_vec()),
            Query::Describe(vec![(address, ShortId::of(self.record.tx))]),
            Query::Chunk { cell, after: Some(keys[0]), wants_items: true },
            Query::Keep(vec![self.record.clone()]),
        ];
        let answers = [
            Answer::Start(cursor),
            Answer::Versions(vec![entries[0].version.spend(), None]),
            Answer::Range { entries: entries[..1].to_vec(), through: Some(keys[1]) },
            Answer::Tail { entries, chunks: vec![chunk], end: cursor, more: true },
            Answer::Items(items.map(Some).to_vec()),
            Answer::Chunk { chunk, items: Some(vec![5, 6]) },
            Answer::Kept(vec![address]),
        ];
        let answers =
            answers.map(|body| replication::Message::Answer { id: 1, log: 3, drops: 2, body });
        queries
            .into_iter()
            .map(|query| replication::Message::Query(1, query))
            .chain(answers)
            .chain([replication::Message::Changed])
            .collect()
    }

    fn handover(&self) -> Vec<handover::Message> {
        let (past, mut roster) = (self.roster.view(Position(0)), self.roster.clone());
        let leaver = thistle_overlay::Seat { stage: Stage::FOUNDER.left(), ..roster.live()[0] };
        roster.merge(leaver);
        let view = roster.view(Position(0));
        let views = vec![past];
        let (zone, cursor, since) =
            (roster.zone_prefix(Position(0)), Cursor { log: 8, entries: 9 }, Stage::FOUNDER);
        let claims = vec![Claim {
            cell: zone.cell(),
            owed: vec![0],
            has_base: true,
            holds_askers: false,
            is_binding: true,
            deepest: 3,
        }];
        let missing = vec![leaver.position];
        let (key, left, signature) = (leaver.key, leaver.stage, Signature([6; 64]));
        vec![
            handover::Message::Ask(Ask {
                id: 1,
                zone,
                view: view.digest(),
                handing_over: Some(cursor),
                missing,
                left: Some(left),
                sealable: vec![zone.cell()],
                level: thistle_protocol::Level::FIRST,
            }),
            handover::Message::Report(Box::new(Report {
                id: 1,
                since,
                cursor,
                drops: 2,
                views,
                claims,
            })),
            handover::Message::Differs { id: 1, scope: view.scope() },
            handover::Message::Farewell(Box::new(Farewell {
                key,
                since,
                left,
                released: vec![(view, vec![zone.cell()])],
                signature,
            })),
            handover::Message::FarewellKept,
        ]
    }

    /// What nodes say of a spend that few have marked.
    fn hearsay(&self) -> Vec<replication::Message> {
        let (address, view) = (self.record.held.key().address(), Hash([8; 32]));
        let word = replication::Word { tx: ShortId::of(self.record.tx), speaker: self.slot.owner };
        let entries = vec![Entry { key: word.key(address), version: Item::Word(word).version() }];
        let recollection = replication::Recollection {
            is_marked: false,
            is_custodian: true,
            unsaved_before: Some(view),
            speakers: vec![word.speaker],
            groups: vec![vec![(Position(2), Stage::FOUNDER)]],
            shortlist: Some(replication::Shortlist {
                view,
                sets: vec![[(Position(2), Stage::FOUNDER)].into()],
                unheard: [(Position(2), Stage::FOUNDER)].into(),
            }),
        };
        let answers = [
            Answer::Range { entries, through: None },
            Answer::Items(vec![Some(Item::Word(word))]),
            Answer::Recalled {
                since: Some(Stage::FOUNDER),
                spends: vec![Some(recollection), None],
            },
        ];
        let answers =
            answers.map(|body| replication::Message::Answer { id: 1, log: 3, drops: 2, body });
        let question =
            replication::Question { spend: (address, word.tx), view, unsaved_before: None };
        let query = replication::Message::Query(1, Query::Recall(vec![question]));
        answers.into_iter().chain([query]).collect()
    }

    fn tags(&self) -> Vec<replication::Message> {
        let key = Key { address: self.spend.address(), kind: Kind::Spend };
        let entry = Entry { key, version: Item::Spend(self.record.clone()).version() };
        let (after, salt) =
            (Cursor { log: 3, entries: 4 }, replication::Salt(0x0123_4567_89ab_cdef));
        let cells = || vec![thistle_overlay::Cell::new(5 << 60, 1 << 60)];
        let tagged = || replication::Tagged::of(salt, &[entry.digest()]);
        let (is_urgent, wants_feed) = (true, false);
        let poll =
            Query::Brief { after, cells: cells(), is_urgent, wants_feed, served: cells(), salt };
        let rest = Query::Rest { after, until: 5, cells: cells(), held: tagged(), salt };
        let (entries, chunks) = (vec![entry], Vec::new());
        let body = Answer::Brief { tagged: tagged(), entries, chunks, end: after, more: true };
        let page = replication::Message::Answer { id: 1, log: 3, drops: 2, body };
        vec![replication::Message::Query(1, poll), page, replication::Message::Query(1, rest)]
    }

    fn messages(&self) -> Vec<Message> {
        let group = self.acknowledgement.statement.group;
        let mut messages = Vec::new();
        messages.extend(self.requests().into_iter().map(|body| Message::Request {
            id: 1,
            group,
            waited_ms: 2,
            stalls: Some(3),
            body,
        }));
        messages.extend(self.replies().into_iter().map(|body| Message::Reply {
            id: 1,
            group,
            body,
        }));
        messages.extend(self.replication().into_iter().map(Message::Replication));
        messages.extend(self.handover().into_iter().map(Message::Handover));
        messages.push(Message::Membership(vec![1, 2]));
        let same_machine = Notice::SameMachine { proof: Hash([7; 32]), again: true };
        let notices = [Notice::Leaving, Notice::StandingBy { is_ready: true }, same_machine];
        messages.extend(notices.map(Message::Notice));
        let list = || stalls::Stalls::new([thistle_overlay::Cell::new(5 << 60, 1 << 60)]);
        let words = [
            stalls::Message::Ask,
            stalls::Message::Own(stalls::Report { stalled: list(), working: list() }),
            stalls::Message::Rumour(list()),
            stalls::Message::Hint { id: 1, stalls: list() },
        ];
        messages.extend(words.map(Message::Stalls));
        let packet = || vec![0x40, 1, 1];
        let steps = [Step::Forth(packet()), Step::Back(packet()), Step::Gone, Step::Refused];
        messages.extend(steps.map(|step| Message::Stream(stream::Message { connection: 7, step })));
        messages.push(Message::request(1, group, Request::HasSeat(self.slot.owner)));
        messages.push(Message::Reply { id: 1, group, body: Reply::HasSeat(true) });
        messages.push(Message::request(1, group, Request::StandingAside(Position(2))));
        messages.push(Message::Reply { id: 1, group, body: Reply::Seats(Vec::new()) });
        let doubted = Reply::Doubted(Box::new(self.record.clone()));
        messages.push(Message::Reply { id: 1, group, body: doubted });
        let (requests, replies) = self.settles();
        messages.extend(requests.into_iter().map(|body| Message::request(1, group, body)));
        messages.extend(replies.into_iter().map(|body| Message::Reply { id: 1, group, body }));
        messages.extend(self.tags().into_iter().map(Message::Replication));
        messages.extend(self.hearsay().into_iter().map(Message::Replication));
        messages.push(Message::request(1, group, Request::SeatAt(Position(2))));
        messages.push(Message::Reply { id: 1, group, body: Reply::SeatAt(None) });
        let stamps = [(secret(1).public(), Stamp { run: 2, milliseconds: 3 })].into();
        let (quorum, coin) = (self.network.quorum(), self.spend.inputs()[0]);
        let escrow = Escrow::new(&secret(10), quorum, coin, &self.spend, &stamps);
        let entrust = Request::Draw(Box::new(DrawRequest::Entrust(escrow.into(), Shares::new())));
        messages.push(Message::request(1, group, entrust));
        let plea = Plea::new(self.network.id(), coin, &secret(10), Some(self.record.tx));
        let steps = [DrawRequest::Plead(plea), DrawRequest::Restore(self.spend.clone())];
        messages.extend(steps.map(|it| Message::request(1, group, Request::Draw(it.into()))));
        let beside = Request::ReadBeside(self.spend.address(), ShortId::of(self.record.tx));
        messages.push(Message::request(1, group, beside));
        messages.push(Message::request(1, group, Request::Date(self.spend.address())));
        messages.push(Message::Reply { id: 1, group, body: Reply::Date(9) });
        messages.push(Message::request(1, group, abridged(Request::Peek(self.slot.owner))));
        let slot = Box::new(Slot::empty(self.slot.owner));
        let body = Reply::Abridged { slot, is_cut: true, had_voted: false };
        messages.push(Message::Reply { id: 1, group, body });
        let end = Cursor { log: 1, entries: 2 };
        messages.push(Message::request(1, group, Request::News(Some(end))));
        let (sealed, copied, records) = (vec![Cell::new(3, 1)], vec![Cell::ALL], Some(Vec::new()));
        let news = News { level: Level::SECOND, sealed, records, copied, end, has_more: true };
        messages.push(Message::Reply { id: 1, group, body: Reply::News(news.into()) });
        let pass = Pass::new(self.network.id(), &secret(10), &self.slot.owner);
        let since = vec![(self.slot.owner, 9)];
        messages.push(Message::request(1, group, Request::Arrivals { pass, since }));
        let body = Reply::Arrivals { ids: Some(vec![NoteId([2; 16])]), bookmark: 9 };
        messages.push(Message::Reply { id: 1, group, body });
        messages
    }
}

fn abridged(request: Request) -> Request {
    Request::Abridged(thistle_protocol::slot::Known::of(b"start").unwrap(), Box::new(request))
}

#[test]
fn only_the_requests_for_a_slot_can_be_abridged_and_only_once() {
    for request in Samples::new().requests() {
        let is_for_slot =
            matches!(request, Request::Prepare { .. } | Request::Accept { .. } | Request::Peek(_));
        let decodes =
            |it: &Request| borsh::from_slice::<Request>(&borsh::to_vec(it).unwrap()).is_ok();
        let once = abridged(request);
        assert_eq!(decodes(&once), is_for_slot, "{once:?}");
        assert!(!decodes(&abridged(once)));
    }
}

#[test]
fn every_message_is_encoded_as_it_was_released() {
    let messages = Samples::new().messages();
    let vectors: Vec<&str> = include_str!("vectors/messages.hex").lines().collect();
    for (index, message) in messages.iter().enumerate() {
        assert_eq!(Some(&&*hex::encode(message.encode())), vectors.get(index), "{message:?}");
        assert_eq!(Message::decode(&message.encode()).unwrap(), *message);
    }
    assert_eq!(messages.len(), vectors.len());
}

#[test]
fn an_admission_is_stored_as_it_was_released() {
    // A key and a genesis coin, then the mark of the longer format, its two fields, and no dealings.
    let item = [&[4][..], &[1; 64], &[0; 17], &[2; 64], &[0; 4]].concat();
    let Ok(decoded @ Item::Admission(_)) = borsh::from_slice(&item) else { panic!("no admission") };
    assert_eq!(borsh::to_vec(&decoded).unwrap(), item);
    let key = Key::of_admission(thistle_money::Address(Hash([1; 32])), TxId(Hash([2; 32])));
    assert_eq!(borsh::to_vec(&key).unwrap(), [&[1; 32][..], &[4], &[2; 16]].concat());
    assert!(key.kind < Kind::LAST && Kind::Clearance(NoteId([u8::MAX; 16])) < key.kind);
}

#[test]
fn truncated_padded_and_oversized_messages_are_refused_by_name() {
    for bytes in Samples::new().messages().iter().map(Message::encode) {
        let padded = [&bytes[..], &[0]].concat();
        for wrong in (0..bytes.len()).map(|length| &bytes[..length]).chain([&padded[..]]) {
            let error = Message::decode(wrong).unwrap_err().to_string();
            assert!(error.contains("truncated or malformed"), "{error}");
        }
    }
    let oversized = Message::Membership(vec![0; MAX_MESSAGE_BYTES]).encode();
    assert!(Message::decode(&oversized).unwrap_err().to_string().contains("oversized"));
}

#[test]
fn the_released_network_file_opens_and_is_written_alike() {
    let (network, text) = (Samples::new().network, include_str!("vectors/network.toml"));
    assert_eq!(network.to_toml(), text);
    assert_eq!(Network::from_toml(text).unwrap(), network);
    assert_eq!(
        Network::from_toml(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap(),
        network
    );
}

#[test]
fn a_changed_network_file_is_refused_by_name() {
    let text = include_str!("vectors/network.toml");
    let one_seed = &text[..text.match_indices("[[seeds]]").nth(1).unwrap().0];
    for (changed, cause) in [
        (text.replace("version = 1", "version = 2"), "version 2"),
        (text.replace("ticket_price = 5", "ticket_price = 1"), "do not match"),
        (text.replace("supply = 9", "supply = 90"), "do not match"),
        (text.replace("f = 1", "f = 0"), "f must be between"),
        (one_seed.to_owned(), "needs at least 2"),
        ("hello".to_owned(), "not a network file"),
    ] {
        let error = Network::from_toml(&changed).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
