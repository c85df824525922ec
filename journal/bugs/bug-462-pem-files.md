# Bugs 462, 464 and 465: certificates that are taken now, and fail later

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 462 | A file of two authorities lost one in silence, if `cat` had joined them on one line or one had a byte order mark. The message blamed the node | A PEM parser passes over lines that it does not know | Every PEM text is tidied first, and its sections are counted. A token may have a byte order mark too |
| 464 | A node started on a certificate that was only for servers, and `/readyz` blamed the clock | It checked only its use as a server | It also checks its certificate as its peers will when it dials. A time server dials nobody, and needs no such use |
| 465 | `cert node` wrote a certificate with a bad signature | The first certificate in `ca.pem` was taken for that of `ca.key` | The one with the key's public half is chosen, and its absence is an error |

**Tests.** `files_that_were_joined_or_saved_with_a_mark_lose_no_certificate`, `a_certificate_that_is_only_for_servers_suits_a_time_server_and_no_node` and `an_authority_signs_only_under_the_certificate_of_its_key`.
