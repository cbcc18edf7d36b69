//! What all parts have in common.

use std::ops::Deref;
use std::rc::{Rc, Weak};

use futures_channel::oneshot;
use thistle_books::WalletError;
use thistle_client::sync::Notify;

use super::{Context, Result};

/// The field through which a part has the context, and gives itself to its tasks.
pub(crate) struct Base<P> {
    /// The part notifies it when it has changed what somebody may [wait for](Context::until).
    pub signal: Notify,
    context: Rc<Context>,
    me: Weak<P>,
}

impl<P: 'static> Base<P> {
    pub fn new(context: &Rc<Context>, me: &Weak<P>) -> Self {
        Self { signal: Notify::new(), context: Rc::clone(context), me: Weak::clone(me) }
    }

    pub fn me(&self) -> Rc<P> {
        self.me.upgrade().expect("a part that is borrowed is alive")
    }

    /// As [`Context::spawn`].
    pub fn spawn(&self, work: impl AsyncFnOnce(Rc<P>) -> Result<()> + 'static) -> u64 {
        self.context.spawn_for(self.me(), work)
    }

    /// Does `work` in a task of its own, so that a caller who gives up leaves nothing half done.
    pub async fn run<T: 'static, E: From<WalletError> + 'static>(
        &self,
        work: impl AsyncFnOnce(Rc<P>) -> Result<T, E> + 'static,
    ) -> Result<T, E> {
        self.start(work).await
    }

    /// The same, but the task begins with this call.
    pub fn start<T: 'static, E: From<WalletError> + 'static>(
        &self,
        work: impl AsyncFnOnce(Rc<P>) -> Result<T, E> + 'static,
    ) -> impl Future<Output = Result<T, E>> {
        let (sender, result) = oneshot::channel();
        self.spawn(async move |part| {
            let _ = sender.send(work(part).await);
            Ok(())
        });
        async { result.await.unwrap_or_else(|_| Err(self.cause_of_stop().into())) }
    }
}

impl<P> Deref for Base<P> {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

/// Declares a part, the lower parts that it may call, and its state. A field without a value has its default.
///
/// The fields are private. The part gets `new`, and calls its [`Base`], and so the context, as its own.
macro_rules! part {
    (
        $(#[$doc:meta])*
        pub(crate) struct $part:ident($context:ident $(, $lower:ident: $below:ty)*) {
            $($(#[$about:meta])* $field:ident: $type:ty $(= $value:expr)?,)*
        }
    ) => {
        $(#[$doc])*
        pub(crate) struct $part {
            base: $crate::context::Base<Self>,
            $($lower: std::rc::Rc<$below>,)*
            $($(#[$about])* $field: $type,)*
        }

        impl $part {
            pub fn new(
                $context: &std::rc::Rc<$crate::context::Context>,
                $($lower: &std::rc::Rc<$below>,)*
            ) -> std::rc::Rc<Self> {
                std::rc::Rc::new_cyclic(|me| Self {
                    base: $crate::context::Base::new($context, me),
                    $($lower: $lower.clone(),)*
                    $($field: part!(@value $($value)?),)*
                })
            }
        }

        impl std::ops::Deref for $part {
            type Target = $crate::context::Base<Self>;

            fn deref(&self) -> &Self::Target {
                &self.base
            }
        }
    };
    (@value) => { Default::default() };
    (@value $value:expr) => { $value };
}
pub(crate) use part;
