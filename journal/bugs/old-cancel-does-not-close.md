# The changelog said that an id cancelled under 0.3.0 never pays

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** On real processes, 0.3.0 cancelled an id, and after the upgrade a `send` with that id paid. The API refused a mere repeat, as it should.

**Cause.** 0.3.0 decided a cancel as a refusal, and said "unless it is sent again". That promise holds. The upgrade steps claimed the new one for old ids too.

**Fix.** The changelog and the manual say so. The id's slot holds the same value as after too little money, so no copy can tell the two apart. A second `cancel` closes the id: on real processes, `send` was then refused.

**Test.** None, since no code changed.
