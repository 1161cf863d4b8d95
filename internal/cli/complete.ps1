# Completion of forkguard for PowerShell 7.3 or later. The words are passed on as parsed, and never evaluated.
Register-ArgumentCompleter -Native -CommandName forkguard -ScriptBlock {
    param($Word, $Command, $Cursor)
    $Words = @($Command.CommandElements | Where-Object { $_.Extent.StartOffset -lt $Cursor } | ForEach-Object {
        if ($_ -is [System.Management.Automation.Language.StringConstantExpressionAst]) { $_.Value } else { $_.Extent.Text }
    })
    if ($Word -eq '') { $Words += '' }
    $Program, [string[]]$Arguments = $Words
    $PSNativeCommandArgumentPassing = 'Standard' # or an empty word would be dropped
    $Flag = if ($Word -match '^--[a-z-]+=') { $Matches[0] } else { '' }
    # The last line is cobra's directive. With no result, PowerShell completes local paths.
    & $Program __complete @Arguments 2>$null | Select-Object -SkipLast 1 | ForEach-Object {
        $Name, $Description = $_.Split("`t", 2)
        if ($Name.StartsWith($Arguments[-1].Substring($Flag.Length))) {
            $Text = if ($Name -match '[,@]') { "'$Name'" } else { $Name }
            [System.Management.Automation.CompletionResult]::new($Flag + $Text, $Name, 'ParameterValue', "$Name $Description")
        }
    }
}
