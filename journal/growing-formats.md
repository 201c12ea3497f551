# Formats that can grow

## The problem

Version 1 stored every record, and every message to a build, in postcard. Postcard stores by position, so no record could gain a
field. The one field that had been added, `Ending.excesses`, was read by a function that turned every decoding error into an empty
map. New kinds of decision, several failures in a run and new counts all needed more such fields.

The encodings are also identities. A verdict holds the digest of its file, and an artifact holds the digest of a long schedule, so
encoding an old value in a new way would invalidate both.

## Options

We measured only the option that we chose. The others were ruled out by reading their documentation.

| Option | Outcome |
| --- | --- |
| Postcard, with a new version for each change | Every change would need a copy of the types and a migration |
| `minicbor` or protobuf, with numbered fields | Smaller, but every type needs a second set of attributes beside serde's, and an error names a number |
| MessagePack through serde, with fields by name | Chosen. The types keep their derives, and an error names the field or variant |

Schedules stay in postcard, embedded as bytes. They are the only long part, their digests stay valid, and they need only new
variants.

Names cost space. With one build and seed, the failure of the `duplicate` test scenario grew from 1,080 to 2,958 bytes, and its
pass from under 200 to 294. We raised the limit on a failure's last events from 128 to 320 KiB, so that 1,000 events still fit.
`seedbed log` took 2.5 s for 848,911 events from a version 1 build, which includes converting each of them, where the old command
took 2.0 s (one run each, on a busy machine).

## Who may ignore a field

We first meant every reader to refuse an unknown field. But workers are often older than the builds that they run, and a new
count in an answer would then stop every sweep. So readers skip unknown fields of answers and stored records. Builds refuse unknown
fields of requests, because a build that ignored one would do something other than what was asked. A request leaves out the fields
that are at their defaults, so an old build works until someone uses what it lacks.

## Migrating by name

A `From` for each of about 50 types would have needed an edit whenever a type grew. Instead a version 1 value is written with its
field names and read back as today's type, and a request goes the other way. A field or a decision that version 1 lacks then
fails to convert, which is the refusal that we wanted.

## What was left

A coordinator's `Plan` keeps its postcard bytes wherever it is embedded in postcard. There a strategy is still a position, so new
strategies go at the end of the enum. A `Digest` takes about 50 bytes in MessagePack, as a list of numbers. A byte string would take
34, but would change its postcard bytes too.
