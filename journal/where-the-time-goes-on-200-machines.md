# Where the time goes on 200 machines

## The questions

The leader's rows, [the choice of whom to pull from](whom-to-pull-from.md) and links that keep time have not met the whole of `array`. A trigger there meets up to twenty groups, and the leader has 200 hosts behind one port, so no smaller cluster can tell:

1. Do 20 kHz from a cold start, 50 and 100 kHz hold with the real bytes and default settings? How does the bare model do in turn, and where does the time go?
2. What do the loss of the leader's host and of a rack cost?
3. With few bytes, do 200 and 500 kHz from 256 clients hold, and what does the leader send for a trigger?
4. If the time allows, what changes with measured waveforms?
