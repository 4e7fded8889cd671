headroom_module(model hr_protocol)
# The loops over scenarios are vectorised only at this level.
target_compile_options(hr_model PRIVATE $<$<NOT:$<BOOL:${HEADROOM_SANITIZE}>>:-O3>)
