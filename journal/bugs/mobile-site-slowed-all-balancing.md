# One site on a mobile link made the whole fleet miss the balance deadline

- **Found by** a model tester of recorded requests, on real processes. Release 0.2.0 does not have it.
- **Symptom.** With one of 8 sites on round trips of 250 ms, the others were still outside the band after 100 s, instead of 48 s.
- **Cause.** The [fix for a start behind a slow downlink](restart-behind-a-slow-downlink.md) counts half of a path's round trip as a ramp delay if it exceeds the
  mesh's latency, and that slows every site. In a fast mesh, an ordinary mobile link does.
- **Fix.** Only round trips beyond a mobile link's 300 ms count, as in a mesh whose links are all mobile. A returning site still starts out of service.
- **Test.** `only_a_path_beyond_a_mobile_link_slows_the_ramps_of_a_fast_mesh` failed without the fix. On real processes, the fleet was in the band after 47 s in two runs, and not after 100 s in two without the fix.
- **Cost.** A site that starts behind a one-way delay below 300 ms no longer slows the others in a very fast mesh. That case was already open, and its largest excess in the mesh tests is unchanged from 50 to 280 ms.
