# The Record button moves under the pointer

- **Found by** an independent tester (a model), as one cause of the failures of `Firefox.take`.
- **Symptom:** a click on Record hit the bar instead, when the recorders' first statuses appeared between the pointer's move and the click.
- **Cause:** the status text shared a row with the buttons, and the button's width followed its label.
- **Fix:** status texts have rows of their own at the top of the bar, which grows upwards. The button has a fixed width.
- **Test:** `Browser.take` compares the button's box before and during a take.
