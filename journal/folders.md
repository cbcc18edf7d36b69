# Folders: strays, mounts, wrong files and other users

## The problem

Four faults, each shown on real processes of 0.2.0, had one cause: the programs assumed that they alone touch their folders.

| What happened | Result |
|---|---|
| NFS left an empty `.nfs0001` among the tables | The tree library called the store unrecoverable, and the node set a good store aside |
| A folder lay there | The library's `assert!` panicked |
| `store/` was a mount point | It could not be renamed, so a damaged store could never be replaced. An empty mount also made `join` and `create` refuse |
| Another network's `network.toml` was started once | The node took that network's roster, and never sealed again with the right file |

A store was also readable by every user of the machine. A wallet's holds its whole history in the clear, and a join's holds the draw's secrets.

## Strays

| Option | Verdict |
|---|---|
| Refuse to start, and name the file | Safe, but an unattended node stays down for a file that means nothing |
| Delete them | They are not ours. The library already deletes any file whose name begins with `v` |
| **Move them to `strays/` before the library looks** | Chosen. Only if the move fails is the file named in an error |

Reading the library's recovery showed two more members of the kind: `07` would be read as a second table 7, and a folder `blobs` is scanned too.

## Setting a store aside

The folder stays and its contents move, first into `setting-aside` inside it. That name is the commit point: a store that has it is
damaged, whatever else is left. Without it, a crash after the head and the journals had moved would leave a folder that looks new, with an old tree in it.
Then `setting-aside` is renamed to the documented place beside the store, or, across devices, to the same name inside it.
Renaming the folder when that is possible looked simpler, but it moves a link and not its disk, and the new store then lands on the wrong one.

## Which network a folder belongs to

| Where the id is kept | Why not, or why |
|---|---|
| In the store | Wallets did this. With the store lost, a wrong file made a new store for the wrong network, and the right file was then refused |
| In the key file | It changes a secret file that people have backed up, and a founder's key is made before its network |
| **In `network-id`** | Chosen. It is in every backup that the guide asks for |

A folder from 0.2.0 has no such file, and an upgrade is just when operators fetch a new network file. So before binding one, a node checks its
admission, or else the first spend in its store, against the network; a wallet's store names its network already. Comparing the file's seeds
with the roster lost: a second genesis with the same founders passes it, and a node that slept long fails it.

Left: an old folder with no admission and no stored spend, or an old wallet with no store, binds to the first file that it is started with.
Deleting `network-id` and the store undoes that.

## Other users

A process-wide `umask` would be one line, but it does nothing for a program that embeds the wallet, nor for stores that exist. Closing the store's own
folder fails on a mount that root owns. So the store closes each entry that it makes or opens.
