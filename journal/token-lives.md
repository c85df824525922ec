# Tokens that expire, and rotation

**Decision.** A token may have an end, which each node judges by [the directory's clock](withdrawing-trust.md). A rotation gives a name a new token, and keeps up to four earlier ones until their overlap ends. **Status:** in use.

## The problem

A token worked until it was revoked, and a name had only one. So to change a token with no outage an operator had to make another name, and the action log then showed two callers.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who ends a token | Each node, at each check, so it ends on time on a node that is cut off | Deleting it from the table, which needs a majority and a task that runs |
| By which time | At first, the late end of the node's interval, or else the machine's time. That was [bug 951](bugs/bug-951-tokens-by-a-wrong-clock.md) | Refusing every token with an end meanwhile, which would shut out the monitors just when they are needed. The timestamp of the table's last read, which nothing promises to be recent |
| How many earlier tokens | Four, each with its own end | One. If a rotation's answer is lost, the next would then drop the token that is in use, and keep the one that nobody has seen |
| A rotation with no id | Refused | Taking it: a late retry would end the new token with nobody knowing |
| Where the ends are stored | Behind the table, in the same row, and left out if there are none | A second row, which every node would read each second, and not at one moment with the first |

## Cost

A check of a token that has an end also reads the clock. That was not measured. Other tokens cost what they did.
