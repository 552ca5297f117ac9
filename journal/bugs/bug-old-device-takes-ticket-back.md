# A forgotten page takes the ticket back, and reconnecting shares one

- **Found by** two independent testers (models).
- **Symptom:** a replaced page redialed, and blanked the spectator's new device for 30 s of each minute. A second person who reconnected
  every 2.5 s watched beside the first.
- **Cause:** an edge ranked sessions by their arrival, and gave each one a new overlap of 4 s.
- **Fix:** a viewer states an id and its age with each connection, and the viewers that were opened last keep the ticket. A replaced viewer is told
  so, and stops; the page offers **Watch here**. The overlap is a budget of the ticket. It replaces the lock of 30 s.
- **Not chosen:** stopping the replaced page alone. A device that slept through its replacement, or an old page's standby at another edge,
  would still have counted as the newest.
- **Cost:** a query on the WebSocket's URL, and one reason for a session's end.
- **Tests:** `TicketSessionsTest`, `ServerDialer.AStoppedDialer*`, and `Browser.edge`, "a replaced page stops".
