# The explorer, and what the runbook drills found

## Untrusted text

Every member writes memos and IDs that every other member's browser displays, next to an API token. Escaping in templates has to
be right at each call site. The explorer instead has one DOM constructor, which turns strings into text nodes, and a policy with
`trusted-types 'none'`, under which an assignment to `innerHTML` throws. A browser test checks both. No template version was built.

Live pages are rendered again and patched into the document, so a refresh keeps the focus and a half-typed filter. They poll:
`EventSource` cannot send a bearer token, and the entry stream would carry every transfer just to draw one count per block.

## The newest entries of an account

The first API paged only forward, so the explorer bisected the heights for the last page. That was wrong: pages started at block
boundaries, so going back showed only the first page of each large block (120 of 3,020 entries), and repeated entries after small ones.
The API now scans backward from an entry cursor. The browser test walks both ways over blocks smaller and larger than a page.

## A page that stayed healthy

Status and page shared one polling loop. A timeout is a `DOMException`, whose `code` is the number 23, and the error page treated it as the
API's text code and threw, which ended the loop for good. Problems now have their own property, and the status has its own loop.

Patching by position kept the focus on an element, but changed its link when a row was inserted above. Rows are now matched by key.

## Test time

The client's and the explorer's suites took 70 s in sequence, unpinned, at a load average near 800. Running them concurrently, and
changing each field of one finality proof instead of two, gave 50 s pinned to two cores at a load average above 900. The two
changes were not timed separately. The JavaScript client matched the vectors and a devnet on its first run; the only gap in the
docs was the key file format.

## Drills

Each runbook procedure ran once on a devnet; all but the fork on 7 validators with 2 s slots and 800 transfers/s.

| Procedure | Until `active` |
| --- | --- |
| Restart | 3.5 s |
| Restore of a `tar` of a running node | 1.9 s |
| Restore without `data` | 4.0 s |
| Takeover by a standby after SIGKILL; after SIGTERM | 4.2 s; 5.3 s |
| Start after freeing a full disk | 3.8 s |
| A new validator after a penalty | 8.3 s |

One wrong guess: that participation would show who is missing during a halt. It is computed from finalized blocks, so it stayed at
100% for the stopped validators. The waiting reason now names them.
