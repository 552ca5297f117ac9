# Streams were refused after a detour had ended

- **Found by:** A developer (a model), by running a simulator test for longer.
- **Symptom:** Without a time source, a site's gateways restart during a one-way detour. From about 18 s after the detour's
  end, the site's viewer lost two of four streams, on 40 of 40 seeds.
- **Cause:** The new sessions took the detour's end for a new asymmetry, whose error bound grows to 5.5 ms. Two such errors
  and the margins fill the window.
- **Fix:** If the directions are equal under the inherited offset, that offset has the bound of a new session. No seed fails.
- **Test:** `RouteChangeTest.RestartedGatewaysInheritTheOffsetFromTheirSiblings` without references.
