# What every client library must do. README.md describes the notation.

- name: a transfer happens once, and its integers and times are exact
  accounts: &bank-and-alice {bank: {allowNegative: true}, alice: {}}
  steps:
    - transfer:
        transfer: &top-up
          id: top-up-€
          legs: {$bank: -9223372036854775806, $alice: 9223372036854775806}
          metadata: '{"name": "Zoë 🙂"}'
      gives: {payer: $bank, decline: null}
      save: paid
    - transfer: {transfer: *top-up}
      gives: $paid
    - findTransfer: {payer: $bank, id: top-up-€}
      gives: {transfer: *top-up, receipt: $paid}
    - account: {account: $alice, at: $paid.timestamp-1}
      gives: {id: $alice, balance: 0, currency: USD, state: open, allowNegative: false, creditLimit: 0}
    - balances: {accounts: [$alice, $bank, 404], at: $paid.timestamp}
      gives:
        timestamp: $paid.timestamp
        balances: {$alice: 9223372036854775806, $bank: -9223372036854775806, 404: null}
    # Where the native time is coarser than a timestamp, it must still include the commit.
    - account: {account: $alice, at: $paid.time}
      gives: {balance: 9223372036854775806}
    - statement: {account: $alice, after: $paid.timestamp-1, through: $paid.time}
      gives: [{payer: $bank, id: top-up-€, amount: 9223372036854775806, timestamp: $paid.timestamp}]
    - statement: {account: $alice, through: "9999-12-31T00:00:00Z"}
      gives: [{id: top-up-€}]
    - statement: {account: $alice, after: $paid.time}
      gives: []
    - statement: {account: $alice, through: $paid.timestamp-1}
      gives: []
    - audit: {at: $paid.timestamp}
      gives: {balanced: true, timestamp: $paid.timestamp, totals: {USD: 0}}

- name: a decline is a result, and a mistake is an error
  accounts: {alice: {}, bob: {}, chloe: {currency: EUR, allowNegative: true}, dieter: {currency: EUR}}
  steps:
    - transfer: {transfer: {id: lunch, legs: {$alice: -5, $bob: 5}}}
      gives: {payer: $alice, decline: {reason: insufficient_funds, account: $alice}}
    - transfer:
        transfer:
          id: euros
          legs: [{account: $chloe, amount: -5, currency: EUR}, {account: $dieter, amount: 5, currency: EUR}]
      gives: {decline: null}
    - transfer: {transfer: {id: lunch, legs: {$alice: -6, $bob: 6}}}
      fails: {code: id_conflict}
    - transfer: {transfer: {id: lopsided, legs: {$alice: -5}}}
      fails: {code: invalid, field: legs}
    - transfer: {transfer: {id: huge, legs: {$alice: -5, $bob: 5}, metadata: $huge}}
      fails: {code: too_large}
    - account: {account: 404}
      fails: {code: not_found}
    - account: {account: $alice, at: "1900-01-01T00:00:00Z"}
      fails: {code: invalid}
    - audit: {at: 1799098307768}
      fails: {code: invalid, field: at}
    - close: {}
    - transfer: {transfer: {id: late, legs: {$alice: -5, $bob: 5}}}
      fails: {code: closed}
    - audit: {}
      fails: {code: closed}

- name: holds are placed, captured and voided
  accounts: *bank-and-alice
  steps:
    - transfer: {transfer: {id: top-up, legs: {$bank: -100, $alice: 100}}}
    - placeHold: {transfer: &room {id: room, legs: {$alice: -60, $bank: 60}, metadata: "7"}, lifetimeMs: 3600000}
      save: held
    - placeHold: {transfer: {id: car, legs: {$alice: -30, $bank: 30}}, lifetimeMs: 3600000}
    - placeHold: {transfer: {id: spa, legs: {$alice: -30, $bank: 30}}, lifetimeMs: 3600000}
      gives: {decline: {reason: insufficient_funds, account: $alice}}
    - account: {account: $alice}
      gives: {balance: 100, available: 10}
    - captureHold: {payer: $alice, hold: room, legs: {$alice: -45, $bank: 45}}
    - voidHold: {payer: $alice, hold: car}
    - captureHold: {payer: $alice, hold: car}
      gives: {decline: {reason: hold_voided}}
    - findHold: {payer: $alice, hold: room}
      gives: {transfer: *room, receipt: $held, state: captured, captured: {$alice: -45, $bank: 45}}
    - account: {account: $alice}
      gives: {balance: 55, available: 55}

- name: what is empty is not taken for what was left out
  accounts: *bank-and-alice
  steps:
    - openAccount: {account: 0}
    - transfer: {transfer: {id: nameless, legs: [{account: $bank, amount: -5}, {name: "", amount: 5}]}}
      fails: {code: invalid, field: "legs[1].name"}
    - placeHold: {transfer: {id: basket, legs: {$bank: -60, $alice: 60}}, lifetimeMs: 3600000}
    - captureHold: {payer: $bank, hold: basket, legs: []}
      fails: {code: invalid, field: legs}
    - adjustHold: {payer: $bank, hold: basket, id: emptied, legs: [], lifetimeMs: 7200000}
      fails: {code: invalid, field: legs}
    - adjustHold: {payer: $bank, hold: basket, id: extended, lifetimeMs: 7200000}
      gives: {decline: null}
    - captureHold: {payer: $bank, hold: basket}
    - account: {account: $alice}
      gives: {balance: 60}

- name: a hold is not extended, and is known under each account that it debits
  accounts: {pool: {allowNegative: true}, other: {allowNegative: true}, ben: {allowNegative: true}, shop: {}}
  steps:
    - placeHold: {transfer: &abroad {id: abroad, legs: {$pool: -10, $ben: -90, $shop: 100}}, lifetimeMs: 3600000}
      save: held
    - changes: {since: $held.timestamp-1, firstAccount: $pool, lastAccount: $pool, untilId: abroad}
      gives: {changes: [{kind: hold, expiresAt: $held.expiresAt}]}
    - placeHold: {transfer: *abroad, lifetimeMs: 7200000}
      gives: {timestamp: $held.timestamp, expiresAt: $held.expiresAt}
    - placeHold: {transfer: {id: abroad, legs: {$other: -10, $ben: -90, $shop: 100}}, lifetimeMs: 3600000}
      fails: {code: id_conflict}
    - placeHold: {transfer: {id: refused, legs: {$shop: -1, $ben: 1}}, lifetimeMs: 3600000}
      gives: {decline: {reason: insufficient_funds}, expiresAt: null}
    - placeHold: {transfer: {id: home, legs: {$ben: -5, $shop: 5}}, lifetimeMs: 3600000}
    - findHold: {payer: $ben, hold: abroad}
      gives: {transfer: *abroad, receipt: $held}
    - holds: {account: $ben}
      gives: [{transfer: {id: home}}, {transfer: *abroad, receipt: $held, state: held}]
    - captureHold: {payer: $ben, hold: abroad}
      gives: {payer: $pool, decline: null, expiresAt: null}
    - holds: {account: $pool}
      gives: []
    - holds: {account: 404}
      fails: {code: not_found}

- name: the rest of a hold is captured without its payer, and then nothing is
  accounts: {ann: {allowNegative: true}, ben: {allowNegative: true}, shop: {}}
  steps:
    - placeHold: {transfer: {id: bill, legs: {$ann: -10, $ben: -90, $shop: 100}}, lifetimeMs: 3600000}
    - captureHold: {payer: $ann, hold: bill, id: share, legs: {$ann: -10, $shop: 10}, final: false}
      save: share
    - captureHold: {payer: $ann, hold: bill, id: rest, final: false}
      gives: {payer: $ann, decline: null}
    - captureHold: {payer: $ann, hold: bill, id: nothing}
      gives: {payer: $ann, decline: null}
    - findTransfer: {payer: $ann, id: nothing}
      gives: {transfer: {legs: {}}, hold: bill}
    - findHold: {payer: $ann, hold: bill}
      gives: {state: captured, captures: [{id: share}, {id: rest, legs: {$ben: -90, $shop: 90}}, {id: nothing, legs: {}}]}
    - changes: {since: $share.timestamp, firstAccount: $ann, lastAccount: $ann, untilId: nothing}
      gives: {changes: [{payer: $ann, id: rest, legs: {$ben: -90, $shop: 90}}, {id: nothing, legs: {}, final: true}]}
    # A period that ends in the year 2200.
    - statement: {account: $shop, through: 7258118400000000000, details: true}
      gives: [{payer: $ann, id: rest, amount: 90}, {id: share}]

- name: accounts have names, and are limited, frozen and closed
  accounts: {bank: {allowNegative: true}, trusted: {creditLimit: 30}}
  steps:
    - openNamedAccount: &ann {name: $name.ann, creditLimit: 30, metadata: "7"}
      save: ann
    - openNamedAccount: *ann
      gives: $ann
    - openNamedAccount: {name: $name.ann, currency: EUR}
      fails: {code: id_conflict}
    - openNamedAccount: {name: $name.ann, creditLimit: 0}
      fails: {code: id_conflict}
    - openAccount: {account: $trusted, creditLimit: 0}
      fails: {code: id_conflict}
    - openNamedAccount: {name: $name.ben}
      save: ben
    - transfer: {transfer: {id: loan, legs: [{name: $name.ann, amount: -30}, {name: $name.ben, amount: 30}]}}
      gives: {payer: $ann, decline: null}
    - transfer: {transfer: {id: lost, legs: [{name: $name.ben, amount: -1}, {name: $name.nobody, amount: 1}]}}
      fails: {code: invalid, field: "legs[1].name"}
    - findAccount: {name: $name.ann}
      gives: &anns {id: $ann, name: $name.ann, metadata: "7", balance: -30, creditLimit: 30}
    - account: {account: $ann, details: true}
      gives: *anns
    - findAccount: {name: $name.nobody}
      fails: {code: not_found}
    - accounts: {prefix: $prefix}
      gives: [{name: $name.ann}, {id: $ben, name: $name.ben, balance: 30}]
    - freezeAccount: {account: $ben, id: fraud}
    - transfer: {transfer: {id: frozen, legs: {$ben: -1, $ann: 1}}}
      gives: {decline: {reason: account_frozen}}
    - unfreezeAccount: {account: $ben, id: cleared}
    - setCreditLimit: {account: $ben, id: trusted, creditLimit: 5}
    - setMetadata: {account: $ben, id: note, metadata: "8"}
    - findAccount: {name: $name.ben}
      gives: {state: open, creditLimit: 5, metadata: "8"}
    - closeAccount: {account: $ben, id: too-soon}
      gives: {decline: {reason: account_not_empty}}
    - closeAccount: {account: $bank, id: unused}
    - account: {account: $bank}
      gives: {state: closed}

- name: a card's hold is raised, captured with a tip, and disputed
  accounts: {bank: {allowNegative: true}, alice: {}, cafe: {}}
  steps:
    - transfer: {transfer: {id: top-up, legs: {$bank: -100, $alice: 100}}}
    - placeHold: {transfer: {id: tab, legs: {$alice: -40, $cafe: 40}}, lifetimeMs: 3600000}
    - adjustHold: {payer: $alice, hold: tab, id: feast, legs: {$alice: -101, $cafe: 101}}
      gives: {decline: {reason: insufficient_funds}}
    - adjustHold: {payer: $alice, hold: tab, id: dessert, legs: {$alice: -60, $cafe: 60}, lifetimeMs: 7200000}
      save: raised
    - findHold: {payer: $alice, hold: tab}
      gives: {transfer: {legs: {$alice: -60, $cafe: 60}}, receipt: {expiresAt: $raised.expiresAt}}
    - captureHold:
        <<: &bill {id: bill, legs: {$alice: -70, $cafe: 70}, metadata: "7", effectiveAt: "2026-01-02T00:00:00Z"}
        payer: $alice
        hold: tab
        over: true
    - findTransfer: {payer: $alice, id: bill}
      gives: {transfer: *bill, receipt: {decline: null}}
    - placeHold:
        transfer: &dispute {id: dispute, legs: {$cafe: -70, $alice: 70}, reverses: {payer: $alice, id: bill}}
        lifetimeMs: 3600000
    - findHold: {payer: $cafe, hold: dispute}
      gives: {transfer: *dispute, state: held}
    - transfer: {transfer: &clearing {id: clearing, legs: {$alice: -50, $bank: 50}, force: true}}
    - findTransfer: {payer: $alice, id: clearing}
      gives: {transfer: *clearing}
    - account: {account: $alice}
      gives: {balance: -20}

- name: a sweep moves what there is
  accounts: *bank-and-alice
  steps:
    - transfer: {transfer: {id: top-up, legs: {$bank: -100, $alice: 100}}}
    - transfer: {transfer: {id: payout, legs: {$alice: -500, $bank: 500}, upTo: true}}
      gives: {amount: 100, decline: null}
      save: swept
    - findTransfer: {payer: $alice, id: payout}
      gives: {transfer: {upTo: true}, receipt: $swept}
    - transfer: {transfer: {id: late, legs: {$bank: -7, $alice: 7}}}
    - closeAccount: {account: $alice, id: goodbye, sweepTo: $bank}
      gives: {amount: 7, decline: null}

- name: transfers and holds are found by tag, and accounts are summed by prefix
  accounts: {bank: {allowNegative: true}}
  steps:
    - openNamedAccount: {name: $name.ann}
      save: ann
    - transfer: {transfer: &tagged {id: first, legs: {$bank: -5, $ann: 5}, tags: [$reference, $prefix]}}
    - transfer: {transfer: {id: second, legs: {$bank: -6, $ann: 6}, tags: [$reference]}}
    - placeHold: {transfer: &tagged-hold {id: third, legs: {$ann: -1, $bank: 1}, tags: [$reference]}, lifetimeMs: 3600000}
    - taggedTransfers: {label: $reference}
      gives: [{transfer: {id: second}}, {transfer: *tagged}]
    - taggedHolds: {label: $reference}
      gives: [{transfer: *tagged-hold, state: held}]
    - audit: {prefix: $prefix}
      gives: {accounts: 1, totals: {USD: 11}}
    - audit: {prefix: $prefix, depth: 1}
      gives: {groups: [{prefix: $prefix, accounts: 1, totals: {USD: 11}}]}
    - audit: {depth: 129}
      fails: {code: invalid, field: group_by_depth}

- name: the books are read by the days of New York, and a period is closed
  accounts: *bank-and-alice
  steps:
    - transfer: {transfer: {id: june, legs: {$bank: -5, $alice: 5}, effectiveAt: "2026-07-01T03:00:00Z"}}
    - transfer: {transfer: {id: july, legs: {$bank: -6, $alice: 6}, effectiveDay: "2026-07-01"}}
    - findTransfer: {payer: $bank, id: july}
      gives: {transfer: {effectiveAt: "2026-07-01T04:00:00Z"}}
    - placeHold: {transfer: {id: held, legs: {$bank: -7, $alice: 7}, effectiveDay: "2026-07-01"}, lifetimeMs: 3600000}
      fails: {code: invalid}
    - placeHold: {transfer: {id: held, legs: {$bank: -7, $alice: 7}}, lifetimeMs: 3600000}
    - captureHold: {payer: $bank, hold: held, id: winter, effectiveDay: "2026-12-31"}
    - findTransfer: {payer: $bank, id: winter}
      gives: {transfer: {effectiveAt: "2026-12-31T05:00:00Z"}}
    - account: {account: $alice, day: "2026-06-30"}
      gives: {balance: 5}
    - balances: {accounts: [$alice], day: "2026-06-30"}
      gives: {balances: {$alice: 5}}
    - statement: {account: $alice, day: "2026-06-30"}
      gives: [{id: june}]
    - statementPages: {account: $alice, afterDay: "2026-07-01", day: "2026-12-31", details: true}
      gives:
        - {opening: 11, closing: 18, currency: USD, entries: [{id: winter, hold: held, legs: {$bank: -7, $alice: 7}}]}
    - statementPages: {account: $alice, afterDay: "2026-07-01", day: "2026-07-31"}
      gives: [{opening: 11, closing: 11}]
    - balances: {accounts: [$alice], stalenessMs: 1}
      gives: {balances: {$alice: 18}}
    - audit: {day: "2026-06-30"}
      gives: {balanced: true}
    - closePeriod: {id: seventies, day: "1975-12-31"}
    - transfer: {transfer: {id: old, legs: {$bank: -1, $alice: 1}, effectiveAt: "1975-12-31T00:00:00Z"}}
      gives: {decline: {reason: period_closed}}

- name: an ordered batch goes on after a decline and a mistake, and history has one digest
  accounts: *bank-and-alice
  steps:
    - transferInOrder:
        transfers:
          - {id: early, legs: {$alice: -5, $bank: 5}}
          - {id: fund, legs: {$bank: -5, $alice: 5}}
          - {id: lopsided, legs: {$alice: -5}}
          - {id: spend, legs: {$alice: -5, $bank: 5}}
      gives: [{decline: {reason: insufficient_funds}}, {payer: $bank}, {code: invalid}, {payer: $alice, decline: null}]
    - transferInOrder:
        transfers:
          - {id: wage, legs: [{account: $bank, amount: -5}, {name: $name.nobody, amount: 5}]}
          - {id: bonus, legs: {$bank: -5, $alice: 5}}
      gives: [{code: invalid}, {code: unavailable, field: "transfers[0]"}]
    - audit: {digest: true}
      save: audited
    - transfer: {transfer: {id: later, legs: {$bank: -5, $alice: 5}}}
    - audit: {digest: true, at: $audited.timestamp}
      gives: {digest: $audited.digest}

- name: an order is found by reference, captured in parcels and refunded
  accounts: {bank: {allowNegative: true}, shop: {}}
  steps:
    - placeHold:
        transfer: &order {id: order, legs: {$bank: -100, $shop: 100}, reference: $reference, metadata: "7"}
        lifetimeMs: 3600000
      save: held
    - captureHold: &parcel {payer: $bank, hold: order, id: parcel-1, legs: {$bank: -40, $shop: 40}, final: false}
      save: first
    - captureHold: *parcel
      gives: $first
    - captureHold: {<<: *parcel, id: too-much, legs: {$bank: -61, $shop: 61}}
      gives: {decline: {reason: exceeds_hold}}
    - captureHold: {payer: $bank, hold: order, id: parcel-2, legs: {$bank: -40, $shop: 40}}
    - findHoldByReference: {reference: $reference}
      gives:
        transfer: *order
        receipt: $held
        state: captured
        captured: {$bank: -80, $shop: 80}
        captures: [{id: parcel-1, legs: {$bank: -40, $shop: 40}, timestamp: $first.timestamp}, {id: parcel-2}]
    - findTransfer: {payer: $bank, id: parcel-1}
      gives: {hold: order, receipt: $first}
    - transfer: {transfer: {id: again, legs: {$bank: -1, $shop: 1}, reference: $reference}}
      gives: {decline: {reason: reference_taken}}
    - transfer:
        transfer: &refund {id: refund, legs: {$shop: -30, $bank: 30}, reverses: {payer: $bank, id: parcel-1}}
      gives: {decline: null}
      save: refunded
    - findTransfer: {payer: $shop, id: refund}
      gives: {transfer: *refund}
    - statement: {account: $shop, details: true, after: $refunded.timestamp-1}
      gives: [*refund]
    - transfer: {transfer: {<<: *refund, id: second-refund}}
      gives: {decline: {reason: exceeds_original}}
    - placeHold: {transfer: {<<: *refund, id: held-refund}, lifetimeMs: 1000}
      gives: {decline: {reason: exceeds_original}}
    - changes: {since: $held.timestamp-1, firstAccount: $bank, lastAccount: $shop, untilId: refund}
      gives:
        changes:
          - {<<: *order, kind: hold, payer: $bank, timestamp: $held.timestamp}
          - {kind: transfer, id: parcel-1, hold: order, final: false, legs: {$bank: -40, $shop: 40}}
          - {kind: transfer, id: parcel-2, hold: order, final: true}
          - {<<: *refund, kind: transfer, payer: $shop, hold: null}

- name: statements and the feed have a transfer's details, and the feed resumes
  accounts: {bank: {allowNegative: true}, shop: {}, other: {allowNegative: true}}
  steps:
    - transfer:
        transfer: &sale
          {id: sale, legs: {$bank: -5, $shop: 5}, metadata: "[1]", reference: $reference, effectiveAt: &day "2026-12-31T00:00:00Z"}
      save: sold
    - findTransferByReference: {reference: $reference}
      gives: {transfer: *sale, receipt: $sold, hold: null}
    - findTransferByReference: {reference: nobody's}
      fails: {code: not_found}
    - transfer: {transfer: {id: ancient, legs: {$bank: -5, $shop: 5}, effectiveAt: "1969-12-31T00:00:00Z"}}
      fails: {code: invalid}
    # What a count of seconds becomes if it is taken for milliseconds.
    - transfer: {transfer: {id: early, legs: {$bank: -5, $shop: 5}, effectiveAt: "1970-01-21T19:37:55Z"}}
      fails: {code: invalid, field: effective_at}
    - changes: {firstAccount: $bank, lastAccount: $shop, untilId: sale}
      gives:
        changes:
          - {kind: account_opened, account: $bank, currency: USD, allowNegative: true}
          - {kind: account_opened, account: $shop}
          - {<<: *sale, kind: transfer}
      save: feed
    - transfer: {transfer: {id: elsewhere, legs: {$other: -1, $bank: 1}}}
    - transfer: {transfer: {id: tip, legs: {$bank: -1, $shop: 1}}}
    - changes: {cursor: $feed.cursor, firstAccount: $bank, lastAccount: $shop, untilId: tip}
      gives: {changes: [{id: tip}]}
    - changes: {cursor: c00, untilId: tip}
      fails: {code: invalid, field: cursor}
    - statement: {account: $shop, oldestFirst: true, details: true}
      gives: [{id: sale, metadata: "[1]", reference: $reference, effectiveAt: *day}, {id: tip, metadata: null}]
    - statement: {account: $shop}
      gives: [{id: tip}, {id: sale, metadata: null}]

- name: limits decline what would break them, and only their setter's equal lifts them
  accounts: *bank-and-alice
  steps:
    - setLimits: {account: $alice, id: first, limits: &limits {minBalance: 0, maxBalance: 50, dailyDebits: 10}}
    - transfer: {transfer: {id: much, legs: {$bank: -51, $alice: 51}}}
      gives: {decline: {reason: limit_exceeded, account: $alice}}
    - transfer: {transfer: {id: enough, legs: {$bank: -50, $alice: 50}}}
    - transfer: {transfer: {id: lunch, legs: {$alice: -7, $bank: 7}}}
    - account: {account: $alice}
      gives: {limits: {<<: *limits, blockDebits: false}, debitedToday: 7}
    - setLimits: {account: $alice, id: block, limits: {blockDebits: true}}
    - changes: {firstAccount: $alice, lastAccount: $alice, untilId: block}
      gives:
        changes:
          - {kind: account_opened}
          - {kind: limits_set, limits: *limits}
          - {id: lunch}
          - {kind: limits_set, limits: {blockDebits: true, minBalance: null, dailyDebits: null}}
    - setLimits: {account: $alice, id: wrong, limits: {minBalance: -1}}
      fails: {code: invalid, field: min_balance}
    - connect: {role: app}
    - setLimits: {account: $alice, id: lift, limits: {}}
      fails: {code: forbidden}

- name: an atomic batch is all or nothing, and other transfers fail alone
  accounts: {bank: {allowNegative: true}, alice: {}, shop: {}}
  steps:
    - transferAtomically: &fund-then-pay
        transfers: [{id: fund, legs: {$bank: -9, $alice: 9}}, {id: pay, legs: {$alice: -9, $shop: 9}}]
      gives: [{payer: $bank, decline: null}, {payer: $alice, decline: null}]
      save: batch
    - transferAtomically: *fund-then-pay
      gives: $batch
    - transferAtomically:
        transfers: [{id: fund-2, legs: {$bank: -1, $alice: 1}}, {id: pay-2, legs: {$alice: -2, $shop: 2}}]
      gives: [{decline: {reason: batch_declined}}, {decline: {reason: insufficient_funds, account: $alice}}]
    - transferAtomically:
        transfers: [{id: fund-3, legs: {$bank: -1, $alice: 1}}, {id: lopsided, legs: {$alice: -1}}]
      fails: {code: invalid}
    - transferMany:
        transfers:
          - {id: good, legs: {$bank: -1, $shop: 1}}
          - {id: lopsided, legs: {$bank: -1}}
          - {id: broke, legs: {$alice: -1, $shop: 1}}
      gives: [{payer: $bank, decline: null}, {code: invalid}, {decline: {reason: insufficient_funds}}]
    - balances: {accounts: [$alice, $shop]}
      gives: {balances: {$alice: 0, $shop: 10}}

- name: a token has its role, and a node must be trusted
  steps:
    - connect: {role: auditor}
    - openAccount: &opening {account: 1, currency: USD, allowNegative: false}
      fails: {code: forbidden}
    - connect: {role: app}
    - audit: {}
      fails: {code: forbidden}
    - connect: {token: null}
    - openAccount: *opening
      fails: {code: unauthenticated}
    - audit: {}
      fails: {code: unauthenticated}
    # The usual authorities have not signed the lab's certificates.
    - connect: {ca: null, tls: true}
    - openAccount: {<<: *opening, timeoutMs: 1000}
      fails: {code: unavailable}

- name: only a write that was sent has an unknown outcome
  accounts: *bank-and-alice
  steps:
    - connect: {addresses: ["127.0.0.1:1"]}
    - transfer: {transfer: &cent {id: cent, legs: {$bank: -1, $alice: 1}}, timeoutMs: 1000}
      fails: {code: unavailable}
    # The first try is in doubt. That no node takes the later ones does not end the doubt.
    - connect: {via: 2, nodes: [2], silenceTimeoutMs: 1000}
    - lab: pause 2
    - transfer: {transfer: *cent, timeoutMs: 2500}
      fails: {code: outcome_unknown}
    - account: {account: $alice, timeoutMs: 100}
      fails: {code: unavailable}
    - lab: resume 2
    - connect: {}
    - transfer: {transfer: *cent}
      gives: {decline: null}
    - account: {account: $alice}
      gives: {balance: 1}

- name: a capture is not declined for want of its hold while an earlier try is in doubt
  accounts: *bank-and-alice
  steps:
    - connect: {via: 2}
    - captureHold: &early {payer: $bank, hold: not-yet-placed}
      gives: {decline: {reason: unknown_hold}}
    - lab: pause 2
    - captureHold: {<<: *early, timeoutMs: 6000}
      fails: {code: outcome_unknown}
    - lab: resume 2

- name: a batch may be larger than a stream's message
  accounts: *bank-and-alice
  steps:
    - transferAtomically: &bulky
        transfers:
          copies: 1000
          of:
            id: atomic
            legs: {$bank: -1, $alice: 1}
            metadata: $long
            tags: [$tag.a, $tag.b, $tag.c, $tag.d]
      gives: {copies: 1000, of: {payer: $bank, decline: null}}
      save: paid
    - transferAtomically: *bulky
      gives: $paid
    - transferInOrder: {transfers: {copies: 70, of: &heavy {id: ordered, legs: {$bank: -1, $alice: 1}, metadata: $longest}}}
      gives: {copies: 70, of: {payer: $bank, decline: null}}
    - transferAtomically: {transfers: {copies: 70, of: {<<: *heavy, id: over-its-limit}}}
      fails: {code: invalid}
    - transferInOrder: {transfers: {copies: 8, of: {<<: *heavy, id: over-every-limit, metadata: $huge}}}
      fails: {code: too_large}
    - account: {account: $alice}
      gives: {balance: 1070}

- name: the client leaves a node that is silent
  accounts: *bank-and-alice
  steps:
    - connect: {via: 2}
    - lab: pause 2
    - transfer: {transfer: *cent, timeoutMs: 1000}
      fails: {code: outcome_unknown}
    - transfer: {transfer: *cent}
      gives: {decline: null}
    - account: {account: $alice}
      gives: {balance: 1}
    - lab: resume 2

- name: the client leaves a node that is cut off from the others
  accounts: *bank-and-alice
  steps:
    # Such a node is not silent: it says "not now" to each request, after 5 seconds.
    - connect: {via: 3, silenceTimeoutMs: 6000}
    - lab: partition 3
    - transferMany: {transfers: [*cent, {<<: *cent, id: another}]}
      gives: [{payer: $bank, decline: null}, {payer: $bank, decline: null}]
    - account: {account: $alice}
      gives: {balance: 2}
    - changes: {firstAccount: $bank, lastAccount: $bank, untilId: cent}
    - lab: heal

- name: every transfer happens once, though its node is killed under load
  accounts: {bank: {allowNegative: true}, shop: {}}
  steps:
    - connect: {via: 1}
    - underLoad: {fault: kill 1, workers: 200, before: 2000, after: 2000}
    - audit: {}
      gives: {balanced: true}
    - lab: start 1
