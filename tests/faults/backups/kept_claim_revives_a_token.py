"""In a store that refuses deletions, the newest saved layer loses its manifest. A token was revoked before that layer.
`--take-tokens` must take none, as the manual says, and not those of an older layer.

--control lets the store delete.
"""

from lab import Lab, broken, holds, transfer, until
from object_store import Store
from standbys import ONE, load_once, printed, promote_after_disaster
from steps import CONTROL, must

PLACE = "s3://books/backups"

store = Store()
store.deletes = CONTROL
with Lab(*ONE, "--secure") as source, Lab(*ONE, "--secure") as standby:
    leaked = printed(source, "token create", "leaked", "--role", "app")["token"]
    source.open([1, 2], allow_negative=True)
    must(source, "backup", "--to", PLACE)
    load_once(standby, PLACE)
    must(source, "token revoke", "leaked")
    source.ok("/v1/transfers", transfer("first", 1, 2, 1))
    saved = printed(source, "backup", "--incremental", "--to", PLACE)
    del store.files[f"books/backups/{saved['backup']}/manifest.json"]
    must(source, "lab kill", 1)

    print(promote_after_disaster(standby, "--take-tokens"))
    if until(lambda: standby.call("/v1/transfers", transfer("theft", 1, 2, 5), role=leaked)[0] == 200, 3):
        broken("a token that was revoked before the newest saved layer pays in the promoted standby")
    holds("the revoked token is refused")
