# Stages that move

## Problem

Camera tables, payloads and the `dancers` track all held positions in the shared space. Changing `site.stage` moved a
ring on the floor and nothing else, so a duet on one floor needed a new calibration and a restart of the rig.

## Options

| Option | Why not |
| --- | --- |
| Read all positions as relative to the stage | Every stored file, recording and running capture program with a stage other than the origin would move |
| One switch for the site | The three sources come from different programs, which are upgraded separately. A wrong switch would displace dancers silently |
| The gateway rewrites payloads | Frames are delivered byte-identical, and are opaque to gateways |
| A command that stores the stage in the gateway's state | The stage would have two sources, and the next bundle would disagree with it. A reload already applies the file without a restart |

## Choice

Each source marks itself: `relative_to = "stage"` in a camera table, a flag in the payload, and a 4-byte tag on a
`dancers` message, whose size then cannot be that of an untagged one. Unmarked data keeps its meaning.

The file's reader places the cameras, so the layout on the wire stays in the shared space, and the rankers and existing
programs are unchanged. Viewers place live dancers themselves, so that these move in the same step as the layout.
