# Bug 219: a new lab named the wrong boot token

Found by: the black-box control *forged-tokens*, in `make test`. No release had it, and it concerned only labs.

A boot token's path depends on the cluster's name. A new lab wrote each node's path to `lab.json` before `init` had drawn that name, and it stayed wrong until the lab next saved the file.
`lab power-off` works the path out for itself, and was right. The lab now sets the paths again once it has the name. The control failed without that fix, and passes with it.
