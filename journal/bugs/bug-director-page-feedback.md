# The director's page gave wrong feedback, or none

- **Found by:** An independent tester (a model).
- **Symptom:** A dead music player's row vanished. Everyone saw one person's typo, and errors never expired. The tempo,
  the loaded piece's name and the Takes link were missing. Count in during the music, and a second director's Lead
  walls, did nothing without a word. Menus lost their keys to the camera, and the controls took over half of a phone.
- **Cause:** The page showed the player's last error whoever caused it, and had no text for the other states.
- **Fix:** `CommandFeedback` attributes an error to the page's own command by `error_count`. The other states have
  texts. The player still ignores a count-in while it plays, so that a repeated command is harmless.
- **Test:** Browser.page_logic and Browser.page_statements.
- **Cost:** Two commands within 5 s from different pages can both be shown the error of one.
