# 53, 580 to 582: the window stays closed before some slow stages (open)

- **Cause.** A stage's leader compares its replicas' pass times with the previous stage's. That misses slow links (53), unequal clocks (580) and first passes (581, 582),
  and it applies only with `limits.outrun_slow_stages` (53).
- **Tried: the sender measures its own wait.** With that setting, a sender opened the window once it had waited for it during half of a period of one failure timeout and 8 of its steps.
  It closed it when no backlog was left, or when the next stage took a step in under 1.5 times the sender's own time.

  | Check | Result |
  |---|---|
  | The expected failures for slow links, unequal clocks and first passes | All three pass, and so does `simulation/test_slow_stages.py` |
  | 66 seeds without failures or with a long cutoff | No violation. It also opened under pushback from a later stage, so later runs ignored waits with `has_lag_downstream`. |
  | 4 x 1 on workers with K = 500 and no injected lag, for 15 s on overloaded cores | **One sender opened 5 times, every second period**, after waits of 52 to 81% |
  | 2 x 2 PyTorch stages, likewise | It never opened |

  It is not applied. The run on workers may have had real contention, but the verdict alternates, and each opening raises the lead. Neither quiet cores nor the loss were measured.
  A drained backlog ([long-leads.md](../long-leads.md)) would also close the window before slow links, so the lead would return to its limit again and again. The verdict needs a memory that outlasts the backlog.
- **Not tried: that setting by default.** A job whose stages differ by a factor of two would then lead without any lag, and one lead to the default limit costs up to 4% of the loss in the mean.
- **Tests.** `known_bugs/test_slow_stages.py` and `known_bugs/test_lag_limits.py` (xfail).
