# An isolated gateway trusted a restored disk (partly open)

Known since the design. A gateway that started from a backup, and reached no informed peer in time, missed a later
`air off` or revocation.

**Cause.** Nothing told a restored state file from the one that the gateway had written.

**Fix.** The file ends with its own birth time and the machine's boot id.

- No restore reproduces a birth time. A copied file acts like an empty disk, at any site: off the air until an informed
  gateway answers, or until `air on`.
- A disk image needs a new boot. After one, a gateway with `[[peers]]` refuses outside viewers until any gateway answers,
  or until `air on`. It does not show "off the air", because people would rely on a state that ends by itself.

Closing after every restart was rejected: a crash of the process proves nothing about the disk. A second file with the
first one's change time was rejected, because the two writes are not atomic, and `chown` changes that time.

**Cost.** After a reboot, or the upgrade from 0.3.0, a site whose other gateways and sites are all down needs `air on`
for its guests. A site without others needs it after its state directory was moved to another disk.

**Not possible.** Take a site without `[[peers]]` whose gateway boots from an image made while it was on the air. Every
bit of its disk and its input equals that of a gateway that lost power at that moment, which must come back on the air.
No rule treats the two differently; `site.starts_off_air` closes both. The same holds when all that answer are equally old.
Likewise a viewer inside the studio whose revocation the disk lacks equals one that was never revoked, and a studio
without Internet access must see its cameras.

**Tests.** `isolated_old_disk_forgets_air_off` in `tests/known_issues`, `AirFileTest`, and
`test_a_restored_file_is_off_the_air_until_another_site_answers`. The open part is the expected failure
`disk_image_forgets_air_off`.
