# On a thin link a standby asked for ever for a page that could not arrive

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** At 8 Mbit/s, 40 MB were saved during an outage. After 170 s the standby had none of them, though 161 MB had crossed.

**Cause.** Each quick reply doubled the page, also an empty one, so a calm standby asked for the largest. Only a reply halved it, and a pull that timed out was repeated at the same size.

**Fix.** `PageSize` grows a page only towards eight times what came, lets it shrink while the shard is calm, and starts again from 32 KB after a timeout. Deltas shrink with it.

**Test.** `PageSizeTest`.

**Cost.** A burst after a calm time takes up to six more round trips to reach the largest pages, and ten after a timeout.
