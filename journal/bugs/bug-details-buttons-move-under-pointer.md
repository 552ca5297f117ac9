# A button of the viewer's details moved under the pointer

- **Found by:** `Firefox.pages`, which failed now and then.
- **Symptom:** A click on **Show near studios sooner** did nothing: 2 of 111 times in Firefox on two cores.
- **Cause:** The statistics and the list of studios were above the button, and grew between the press and the release.
- **Fix:** All buttons precede the parts whose height changes, and the scrollbar's space is reserved.
- **Failed attempt:** With the links first and no reserved space, 9 of 164 clicks were lost.
- **Test:** `Firefox.pages`, which shows the bug only now and then.
