# R863: an asyncio task can outlive the failed call that made it

**Found by** working through [unwinding](../unwinding.md). It has not been seen in a program.

**Still open.** Unwinding cancels what the call awaits. A task from `create_task` goes on, and may keep crashing the actor.
