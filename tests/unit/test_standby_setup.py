"""A standby's model is built under the watchdog's timeout for a setup, and not that for a pass."""

import asyncio
from types import SimpleNamespace

from kinetic.protocol.standby.builder import StandbyBuilder
from kinetic.protocol.standby.placement import Placement
from kinetic.worker.driver import Driver
from kinetic.worker.job_thread import JobThread
from kinetic.worker.load_meter import LoadMeter
from kinetic.worker.watchdog import PASS_QUEUE, SETUP_QUEUE, Activity
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster


def test_standby_is_built_as_a_setup_job():
    context, functions = start_training(create_cluster()).machines[0].process.node.context, []
    context.host.run_setup = lambda function, _: functions.append(function)
    StandbyBuilder(context, Placement([1], 1), lambda stage: f"standby {stage}", 0.0).handle_tick()
    assert [function() for function in functions] == ["standby 1"]


def test_driver_marks_a_setup_job_for_the_watchdog():
    async def list_running_queues():
        activity, tasks = Activity(), []
        thread = JobThread(PASS_QUEUE, LoadMeter(), activity, print, print)
        driver = SimpleNamespace(pass_thread=thread, _start_task=lambda task, _: tasks.append(task))
        queues = PASS_QUEUE, SETUP_QUEUE
        Driver.run_setup(driver, lambda: [queue for queue in queues if activity.get_running_job(queue)], print)
        return await tasks[0]

    assert asyncio.run(list_running_queues()) == [SETUP_QUEUE]
