# A rate lost a round now and then

**Seen.** `LimitFailoverTest` wants over 180 starts in a second at a rate of 200. Two seeds of 40 had exactly 180, and any change of timing drew them anew.

**Cause.** A dispatcher asks every 50 ms, and starts leave the issuer's window 1,000 ms after the request that reported them. So they leave just as a request comes. One that came 1 ms early got none, on top of the empty round that each second has anyway.

| Cure | Outcome |
|---|---|
| Let the window open a moment early | Not built. A second could then pass the rate |
| Ask every 48 ms | Not built. Requests go out on ticks of 10 ms |
| Ask once more after 10 ms if an answer has under half the starts of the last | One seed of 200 still failed. The early request came straight after the usual empty round |
| **The same, against a figure that falls by a quarter with each answer** | Chosen. All 200 pass |

The dispatcher makes up for starts that it missed in the last 25 ms, so the second try loses none. It is never made twice in a row.
