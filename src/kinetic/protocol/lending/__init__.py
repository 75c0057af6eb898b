"""Stages that wait lend followers to one that lags. Safety depends on none of it: a guest is an ordinary replica."""
