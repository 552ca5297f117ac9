# `ticket` signed tickets for a show that no edge can have

- **Found by** a model; its role was not recorded. The fix is part of commit 16f4663b.
- **Symptom:** `--show "Spring Gala"` printed links with exit code 0, and every edge refused them.
- **Cause:** An edge's `audience.show` must be a valid name, but the command did not check its own option.
- **Fix:** The command applies the same check, and exits with 2 before it prints a ticket.
- **Test:** `test_no_ticket_is_signed_for_a_show_that_no_edge_can_have` in tests/sdk/test_reload.py.
