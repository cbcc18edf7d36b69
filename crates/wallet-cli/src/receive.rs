//! Being paid: addresses, requests, notes and `sync`.

use anyhow::{Result, ensure};
use qrcode::QrCode;
use qrcode::render::unicode::Dense1x2;
use serde_json::json;
use thistle_money::{Amount, Note};
use thistle_program::output::Format;
use thistle_wallet::{Payee, PaymentUri, Recipient};

use crate::directory::Directory;
use crate::patience::Patience;
use crate::{Session, report};

#[derive(clap::Args)]
pub struct AddressArgs {
    /// Make a new address, which nobody can link to your others
    #[arg(long)]
    fresh: bool,
    /// Ask for this many tokens
    #[arg(long)]
    amount: Option<Amount>,
    /// Ask for this memo on the payment
    #[arg(long)]
    memo: Option<String>,
    /// Show a QR code too
    #[arg(long)]
    qr: bool,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The note, which begins with `thistlenote:`
    note: String,
    #[command(flatten)]
    patience: Patience,
}

pub fn address(directory: &Directory, args: AddressArgs, format: Format) -> Result<()> {
    let network = directory.network()?.id();
    let address = if args.fresh {
        let mut session = Session::open_in(directory.clone())?;
        let wallet = session.wallet.clone();
        session.block_on(async move { wallet.fresh_address().await })??
    } else {
        directory.unlock()?.view()?.address(network)
    };
    let is_request = args.amount.is_some() || args.memo.is_some();
    let (amount, memo) = (args.amount, args.memo.unwrap_or_default());
    let payee = Payee::Address(address);
    Recipient { payee, amount: amount.unwrap_or(Amount::TOKEN), memo: memo.clone() }
        .check(network)?;
    let uri = PaymentUri { address, amount, memo, expires: None }.to_string();
    let mut text = if is_request { uri.clone() } else { address.to_string() };
    if args.qr {
        // Terminals are light on dark, and a scanner wants dark on light.
        let mut code = QrCode::new(&uri)?
            .render::<Dense1x2>()
            .dark_color(Dense1x2::Light)
            .light_color(Dense1x2::Dark)
            .build();
        code.push('\n');
        text.insert_str(0, &code);
    }
    format.print(&json!({ "address": address, "uri": uri }), text)
}

pub fn sync(session: &mut Session, patience: &Patience, format: Format) -> Result<()> {
    let report = session.sync(patience.for_sync())?;
    let balance = session.wallet.balance();
    let mut text = format!("Payments received: {}\n{}", report.received, report::describe(balance));
    if report.waiting_notes > 0 {
        let count = report.waiting_notes;
        text += &format!("\n{count} announced payments are not final, and may never be.");
    }
    let mut value = report::balance_json(balance);
    value["address"] = json!(session.wallet.address());
    value["received"] = json!(report.received);
    value["unfinished"] = json!(report.unfinished);
    value["waiting_notes"] = json!(report.waiting_notes);
    format.print(&value, text)?;
    ensure!(
        report.unfinished == 0 && balance.complete,
        "part of the network did not answer, so some coins or payments are unfinished. \
         Nothing is lost, and the rest can be spent; run `sync` again later"
    );
    Ok(())
}

pub fn import(directory: Directory, args: &ImportArgs, format: Format) -> Result<()> {
    let note: Note = args.note.trim().parse()?;
    let mut session = Session::open_in(directory)?;
    session.wallet.import(&note)?;
    sync(&mut session, &args.patience, format)
}
