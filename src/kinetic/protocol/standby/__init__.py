"""Standbys: built replicas of a stage in other processes, which take the work of its slow or missing replicas.

Safety depends on none of it, since an active standby is an ordinary replica.
"""
