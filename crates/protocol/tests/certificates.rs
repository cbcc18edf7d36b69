//! What a certificate must be, and each way in which one can fail to be it.

use thistle_crypto::{SecretKey, hash};
use thistle_money::{Address, NetworkId, TxId};
use thistle_overlay::{Group, Position, Quorum, Seat, Stage};
use thistle_protocol::{Acknowledgement, Certificate, CertificateError, Statement};

fn network() -> NetworkId {
    NetworkId(hash("network", &0))
}

fn secret(index: u8) -> SecretKey {
    SecretKey::from_seed(&[index; 32])
}

fn group(members: std::ops::Range<u8>) -> Group {
    let seat = |index| Seat {
        position: Position(u64::from(index)),
        key: secret(index).public(),
        stage: Stage::FOUNDER,
        address: ([127, 0, 0, 1], 1).into(),
    };
    Group::new(members.map(seat).collect())
}

fn statement(spend: usize, group: &Group) -> Statement {
    let spend = spend as u64;
    Statement {
        address: Address(hash("address", &spend)),
        tx: TxId(hash("tx", &spend)),
        group: group.id(),
    }
}

fn acknowledge(signer: u8, statement: Statement) -> Acknowledgement {
    Acknowledgement::sign_all(network(), &secret(signer), Stage::FOUNDER, &[statement]).remove(0)
}

/// Four good acknowledgements from members 0 to 3 of the group 0..7, and `last`.
fn verdict(last: Option<Acknowledgement>) -> Result<(), CertificateError> {
    let statement = statement(0, &group(0..7));
    let acknowledgements =
        (0..4).map(|signer| acknowledge(signer, statement)).chain(last).collect();
    Certificate { statement, acknowledgements }.verify(network(), Quorum::default(), &group(0..7))
}

#[test]
fn five_members_of_one_group_make_a_certificate_and_four_do_not() {
    assert_eq!(verdict(Some(acknowledge(6, statement(0, &group(0..7))))), Ok(()));
    assert_eq!(verdict(None), Err(CertificateError::TooFew));
}

#[test]
fn one_acknowledgement_repeated_five_times_is_refused() {
    let statement = statement(0, &group(0..7));
    let certificate =
        Certificate { statement, acknowledgements: vec![acknowledge(0, statement); 5] };
    let verdict = certificate.verify(network(), Quorum::default(), &group(0..7));
    assert_eq!(verdict, Err(CertificateError::Repeated));
}

#[test]
fn the_fifth_must_be_a_members_own_for_the_same_spend_and_group() {
    let own = statement(0, &group(0..7));
    let forged = Acknowledgement { signer: secret(5).public(), ..acknowledge(4, own) };
    let elsewhere = NetworkId(hash("network", &1));
    let foreign =
        Acknowledgement::sign_all(elsewhere, &secret(4), Stage::FOUNDER, &[own]).remove(0);
    for (last, error) in [
        (acknowledge(4, statement(0, &group(1..8))), CertificateError::MixedGroups),
        (acknowledge(4, statement(1, &group(0..7))), CertificateError::OtherSpend),
        (acknowledge(9, own), CertificateError::Outsider),
        (forged, CertificateError::BadSignature),
        (foreign, CertificateError::BadSignature),
    ] {
        assert_eq!(verdict(Some(last)), Err(error));
    }
}

#[test]
fn a_group_that_the_verifier_does_not_know_proves_nothing() {
    let statement = statement(0, &group(10..17));
    let acknowledgements = (10..17).map(|signer| acknowledge(signer, statement)).collect();
    let certificate = Certificate { statement, acknowledgements };
    let verdict = certificate.verify(network(), Quorum::default(), &group(0..7));
    assert_eq!(verdict, Err(CertificateError::UnknownGroup));
}

#[test]
fn a_batch_of_any_size_signs_each_of_its_statements_and_no_other() {
    let group = group(0..7);
    for size in 0..70 {
        let statements: Vec<_> = (0..size).map(|spend| statement(spend, &group)).collect();
        let signed = Acknowledgement::sign_all(network(), &secret(0), Stage::FOUNDER, &statements);
        assert!(signed.iter().map(|one| &one.statement).eq(&statements));
        for acknowledgement in signed {
            assert!(acknowledgement.verify(network()));
            let other = Acknowledgement { statement: statement(size, &group), ..acknowledgement };
            assert!(!other.verify(network()));
        }
    }
}

#[test]
fn another_incarnation_of_a_member_is_an_outsider() {
    let (own, later) = (statement(0, &group(0..7)), Stage(Stage::FOUNDER.0 + 2));
    let last = Acknowledgement::sign_all(network(), &secret(4), later, &[own]).pop();
    assert_eq!(verdict(last), Err(CertificateError::Outsider));
}
