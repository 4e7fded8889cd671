headroom_module(fix_venue hr_adapter hr_fix hr_history)
