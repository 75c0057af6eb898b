"""The replica and leader state machines. No I/O, no clock and no tensor math."""
