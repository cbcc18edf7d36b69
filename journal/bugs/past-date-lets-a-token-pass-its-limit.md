# A corrected date renewed a token's limit

**Found by** an independent tester (a model) of the API. A running server's date was two days behind, and setting it right freed the whole daily limit.

Its cause, fix, test and cost are those of [any jump of the date](request-under-a-future-date-passes-the-limit.md) while a server runs.
