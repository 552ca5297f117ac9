# Bug: an exception discards a viewer hub's inputs

- **Found by** a code review by a model.
- **How it showed.** By reading: after a `bad_alloc` in a turn, the rest of the batch was lost, such as a change of the air state.
- **Cause.** The event loop logs a task's exception and continues, and states are posted only when they change.
- **Fix.** `ViewerHub::run_turn` is `noexcept`. The process ends, and its browsers move to another one.
- **Test.** `ViewerHubDeathTest.AnExceptionInATurnEndsTheProcess`.
