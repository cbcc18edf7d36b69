//! Ending a driver's wait from another thread.

use std::{
    io,
    os::unix::net::UnixDatagram,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
};

/// Makes a driver's current or next turn stop waiting.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Bell>);

#[derive(Debug)]
struct Bell {
    button: UnixDatagram,
    chime: UnixDatagram,
    /// Spares the system call for all wakes but the first of a turn.
    is_ringing: AtomicBool,
}

impl Waker {
    pub(crate) fn new() -> io::Result<Self> {
        let (button, chime) = UnixDatagram::pair()?;
        button.set_nonblocking(true)?;
        chime.set_nonblocking(true)?;
        Ok(Self(Arc::new(Bell { button, chime, is_ringing: AtomicBool::new(false) })))
    }

    /// The driver's machine is advanced after this call, and sees all that happened before it.
    pub fn wake(&self) {
        if !self.0.is_ringing.swap(true, Ordering::AcqRel) {
            // Both ends live as long as `self`, and at most one byte is ever queued.
            let _ = self.0.button.send(&[0]);
        }
    }

    /// Readable from a wake until [`Self::silence`].
    pub(crate) fn chime(&self) -> &UnixDatagram {
        &self.0.chime
    }

    /// Waits for a wake, a signal or the timeout.
    pub(crate) fn wait(&self, timeout: Duration) -> io::Result<()> {
        if !self.0.is_ringing.load(Ordering::Acquire) {
            let mut chime = [PollFd::new(self.chime(), PollFlags::IN)];
            match poll(&mut chime, Timespec::try_from(timeout).ok().as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.silence();
        Ok(())
    }

    pub(crate) fn silence(&self) {
        if self.0.chime.recv(&mut [0]).is_ok() {
            self.0.is_ringing.swap(false, Ordering::AcqRel);
        }
    }
}
