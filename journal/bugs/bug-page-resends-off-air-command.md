# Bug: a page resends an off-air command as on-air data

- **Found by** a model, in an audit of all publishers.
- **How it showed.** A page repeats a music or take command for up to 3 s while no gateway confirms it. If `air on` came
  meanwhile, the command reached every site.
- **Cause.** Each attempt stated its own time as the capture time.
- **Fix.** Every attempt states the time of the button's press.
- **Test.** `privacy/no_publisher_leaks_off_air_input`.
