# Two orders of commands that no node can know

Model testers of the commands found both. In each row, the deciding process gets the same messages at the same times.

| Case and expected failure | One history | The other | Chosen |
|---|---|---|---|
| A removal is posted directly, just after an undelivered stop of its key (`undelivered_stop_outlasts_a_removal_that_is_posted_directly`) | The post is its first publication, so the stop is valid | It was published when it was signed, beyond a partition that the gateway has not noticed, so the key was already removed | The signed time. The stop was never called delivered, and `fleet publish` signs the publication's time |
| A status reply takes 1.2 s, and reports a command (`setpoint_over_a_slow_connection_outranks_an_older_one`) | Each direction took 0.6 s, so that command is older | The request took it all, so that command is newer | A refusal, which overrides nothing |

An exchange of sequences between gateways was considered for [a gateway that has missed a removed key's setpoint](bugs/superseded-hold-resumes-after-key-removal.md), and not built.
That gateway can accept the renewal while it is still cut off, and floods it before any exchange. A complete fix needs a lower bound on the sequence at every site.
A removed key could raise that bound at the sites of a cut-off gateway, and keep a valid hold from them.
