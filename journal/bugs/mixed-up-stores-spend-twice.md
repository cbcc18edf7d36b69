# `mixed-up-stores-spend-twice`

A store named neither its node nor its network. The account is in [store-of-another-node-serves](store-of-another-node-serves.md).
