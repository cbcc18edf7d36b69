//! A member's word on whether one draw is the only one that its key may have saved.

use thistle_money::Address;
use thistle_protocol::{Mark, Record, Reply, ShortId};

use crate::Result;
use crate::shared::Shared;

pub(crate) fn read_beside(shared: &mut Shared, address: &Address, draw: ShortId) -> Result<Reply> {
    let Some(record) = shared.records.spend(address)? else { return Ok(Reply::Record(None)) };
    let view = shared.sealed_view(address);
    let has_doubt = shared.records.question_cases(address, view, Some(draw))?;
    let has_other = shared.records.has_other_than(address, draw)?;
    Ok(if has_doubt || has_other {
        Reply::Doubted(Box::new(record))
    } else {
        Reply::Record(Some(Box::new(Record { held: record.held.with_mark(Mark::None), ..record })))
    })
}
