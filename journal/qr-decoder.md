# Reading QR codes

## Problem

15 of 34 sharp photos were refused, and a crafted image kept the decoder busy for over 20 s and blocked shutdown.

## Decoders

200 rendered photos of 1280 × 960 pixels: codes of 200 to 570 characters at level L, with random rotation, perspective, blur,
uneven light, noise and JPEG compression. No real photo was among them.

| Decoder | Read | Slowest |
| --- | --- | --- |
| `rqrr` (before) | 153 | 47 ms |
| `rxing`, `QRCodeReader` | 161 | 11 ms |
| zbar, for reference; its Rust port is LGPL | 163 | |
| `rxing`, port of zxing-cpp (chosen) | 200 | 12 ms |

Falling back from the chosen one to another added nothing. The obvious entry point of `rxing` would have gained little.

## The time limit

The guess that a better decoder would also have a bounded worst case was wrong. On images tiled with finder patterns the
chosen one took 0.9, 4.1 and 5.9 s with modules of 8, 4 and 3 pixels, and was stopped after 10 s with smaller ones. A thread
cannot be stopped, so abandoning one would leave it burning a core. The node therefore runs itself as a child process, which
exits after 2 s by its own timer and so ends even if its parent is killed.
